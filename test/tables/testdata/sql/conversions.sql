-- Tests changes of a column's type, both those that rewrite every row and those that rewrite none.
CREATE TABLE t (id INT PRIMARY KEY, n INT, s VARCHAR(20), d DECIMAL(6,2), e ENUM('a', 'b'), m SET('x', 'y'), dt DATETIME, f FLOAT, KEY (n), UNIQUE (s));
INSERT INTO t VALUES (1, -5, '12', 1.25, 'b', 'y', '2020-01-02 03:04:05', 0.1), (2, 200, '7 ', -9.99, 'a', 'x,y', NULL, NULL), (3, NULL, NULL, NULL, NULL, NULL, '1999-12-31 23:59:59', 3);
ALTER TABLE t ADD late TINYINT DEFAULT -1;
ALTER TABLE t MODIFY id BIGINT, MODIFY n BIGINT, MODIFY s VARCHAR(40), MODIFY e ENUM('a', 'b', 'c'), MODIFY dt DATETIME(3), MODIFY late INT DEFAULT 9;
INSERT INTO t (id, n, e, dt) VALUES (5000000000, 5000000000, 'c', '2021-01-01 00:00:00.123');
UPDATE t SET f = 2 WHERE id = 2;

ALTER TABLE t MODIFY n VARCHAR(20);
UPDATE t SET n = 'text' WHERE id = 1;

ALTER TABLE t MODIFY e ENUM('c', 'b', 'a');
ALTER TABLE t MODIFY m SET('w', 'y', 'x');
DELETE FROM t WHERE id = 3;
ALTER TABLE t CHANGE s number SMALLINT UNSIGNED FIRST;
ALTER TABLE t MODIFY d DECIMAL(20,1), MODIFY dt DATE, MODIFY f DOUBLE, MODIFY late CHAR(4);
INSERT INTO t (id, d) VALUES (3, 0.55);

-- Columns swap their names, and keep their values.
ALTER TABLE t RENAME COLUMN e TO m, RENAME COLUMN m TO e, RENAME INDEX n TO by_n;
UPDATE t SET d = d + 1;

CREATE TABLE keyless (a INT, b INT);
INSERT INTO keyless VALUES (1, 1), (1, 1), (1, 2), (2, 1);
ALTER TABLE keyless MODIFY b CHAR(3);
DELETE FROM keyless WHERE a = 1 AND b = '1' LIMIT 1;
ALTER TABLE keyless DROP a;
UPDATE keyless SET b = 'x' WHERE b = '1' LIMIT 1;
CREATE TABLE parted (id INT PRIMARY KEY, n INT) PARTITION BY HASH (id) PARTITIONS 3;
INSERT INTO parted WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 900) SELECT i, -i FROM r;
ALTER TABLE parted MODIFY n DECIMAL(9,1);
DELETE FROM parted WHERE id % 7 = 0;
CREATE TABLE old_text (id INT PRIMARY KEY, s VARCHAR(9), b BINARY(2)) CHARACTER SET latin1;
INSERT INTO old_text VALUES (1, 'déjà', 'a');
ALTER TABLE old_text CONVERT TO CHARACTER SET utf8mb4;
ALTER TABLE old_text MODIFY b BINARY(5);
