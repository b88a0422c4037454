-- Tests that a TRUNCATE is applied once, between the right rows.
CREATE TABLE p19 (id INT PRIMARY KEY);
INSERT INTO p19 VALUES (1);
TRUNCATE TABLE p19;
INSERT INTO p19 VALUES (2);
