-- Tests that each DDL runs once, and before the rows that need it; compare indexes too.
CREATE TABLE p20_digits (d INT PRIMARY KEY);
INSERT INTO p20_digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9);
CREATE TABLE p20 (id INT PRIMARY KEY, n INT);
INSERT INTO p20 SELECT 2 + a.d * 1000 + b.d * 100 + c.d * 10 + e.d, e.d FROM p20_digits a, p20_digits b, p20_digits c, p20_digits e;
ALTER TABLE p20 ADD INDEX (n);
ALTER TABLE p20 ADD c INT;
INSERT INTO p20 (id, c) VALUES (1, 1);
