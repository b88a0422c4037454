-- Tests each kind of key, whose columns may be in a row's key, its value, or both.
CREATE TABLE unsigned_key (k BIGINT UNSIGNED PRIMARY KEY);
INSERT INTO unsigned_key VALUES (0), (9223372036854775808), (18446744073709551615);
DELETE FROM unsigned_key WHERE k = 9223372036854775808;
CREATE TABLE short_key (k DECIMAL(2,1) PRIMARY KEY);
INSERT INTO short_key VALUES (-9.9), (0), (0.1);
DELETE FROM short_key WHERE k = 0.1;
CREATE TABLE year_key (k YEAR PRIMARY KEY);
INSERT INTO year_key VALUES (0), (2155);
CREATE TABLE wide_key (
  n INT, f FLOAT, db DOUBLE, de DECIMAL(30,12), b BIT(64), da DATE, dt DATETIME(6), ts TIMESTAMP(2), tm TIME(6), e ENUM('x', 'y'), s SET('x', 'y'),
  bn BINARY(8), vb VARBINARY(20), c CHAR(9), u TINYINT UNSIGNED, PRIMARY KEY (u, c, vb, bn, s, e, tm, ts, dt, da, b, de, db, f));
INSERT INTO wide_key VALUES
  (1, -0.1, -1e300, -1.5, 18446744073709551615, '9999-12-31', '1000-01-01 00:00:00.000001', '2038-01-01 00:00:00.99', '-00:00:00.000001', 'y', 'x,y', x'00ff', '12345678', 'é ', 255),
  (2, 0, 0, 0, 0, '2000-01-01', '2000-01-01', '2000-01-01', '838:59:59', 'x', '', '', '', '', 0);
UPDATE wide_key SET n = NULL WHERE n = 1;
UPDATE wide_key SET u = 9 WHERE n = 2;
CREATE TABLE texts (
  general CHAR(9) COLLATE utf8mb4_general_ci, unicode_key VARCHAR(9) COLLATE utf8mb4_unicode_ci, modern VARCHAR(9) COLLATE utf8mb4_0900_ai_ci,
  exact VARCHAR(9) COLLATE utf8mb4_0900_bin, padded VARCHAR(9), latin CHAR(9) COLLATE latin1_bin, chinese VARCHAR(9) COLLATE gbk_chinese_ci,
  PRIMARY KEY (general, unicode_key, modern, exact, padded, latin, chinese));
INSERT INTO texts VALUES ('Fox', 'Straße', 'Élan', 'a ', 'b ', 'ÿ', '汉a'), ('', '', '', '', '', '', '');
UPDATE texts SET general = 'FOX', modern = 'elan', padded = 'b' WHERE general = 'fox';
DELETE FROM texts WHERE general = '';
CREATE TABLE prefixes (t TEXT, b BLOB, c CHAR(3), PRIMARY KEY (t(2), b(2), c(3)));
INSERT INTO prefixes VALUES ('日本語', 'bytes', 'abc'), ('x', 'y', 'z');
UPDATE prefixes SET t = '日本人' WHERE c = 'abc';
CREATE TABLE unclustered (id INT, n INT, PRIMARY KEY (id) /*T![clustered_index] NONCLUSTERED */);
INSERT INTO unclustered VALUES (10, 1), (20, 2), (30, 3);
UPDATE unclustered SET id = id - 10 ORDER BY id;
REPLACE INTO unclustered VALUES (0, 9);

-- A row that comes and goes within a transaction is a delete of a key that never had a value.
CREATE TABLE keyless (n INT NOT NULL);
INSERT INTO keyless VALUES (0);
BEGIN;
INSERT INTO keyless VALUES (5);
INSERT INTO prefixes VALUES ('brief', 'brief', 'b');
SAVEPOINT here;
INSERT INTO keyless VALUES (6);
ROLLBACK TO here;
DELETE FROM keyless WHERE n = 5;
DELETE FROM prefixes WHERE c = 'b';
COMMIT;

ALTER TABLE keyless ADD PRIMARY KEY (n);
ALTER TABLE unclustered DROP PRIMARY KEY;
UPDATE keyless SET n = 1;
UPDATE unclustered SET id = 1;
-- TiDB refuses these, and the front makes the table again.
ALTER TABLE unsigned_key MODIFY k VARCHAR(30);
ALTER TABLE short_key DROP PRIMARY KEY;
DELETE FROM short_key WHERE k = 0;
