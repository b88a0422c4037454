-- Tests that two versions of a row on either side of a DDL end as one row.
CREATE TABLE p26 (id INT PRIMARY KEY, n INT);
INSERT INTO p26 VALUES (1, 1);
ALTER TABLE p26 ADD c INT;
UPDATE p26 SET n = 2 WHERE id = 1;
