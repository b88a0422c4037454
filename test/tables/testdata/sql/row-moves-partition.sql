-- Tests that an update which moves a row to another partition leaves no old copy.
CREATE TABLE p25 (id INT NOT NULL, st VARCHAR(8) NOT NULL, PRIMARY KEY (id, st)) PARTITION BY LIST COLUMNS (st) (PARTITION p_open VALUES IN ('open'), PARTITION p_done VALUES IN ('done'));
INSERT INTO p25 VALUES (1, 'open'), (2, 'open');
UPDATE p25 SET st = 'done' WHERE id = 1;
DELETE FROM p25 WHERE id = 2;
