-- Tests that a table which gains its key later gets all its rows.
CREATE TABLE p10 (a INT NOT NULL);
INSERT INTO p10 VALUES (1);
ALTER TABLE p10 ADD UNIQUE (a);
INSERT INTO p10 VALUES (2);
CREATE TABLE p10_like LIKE p10;
INSERT INTO p10_like VALUES (3);
