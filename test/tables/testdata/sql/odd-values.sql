-- Tests values at the edges of their types, and those that only a lenient SQL mode stores.
SET sql_mode = 'ALLOW_INVALID_DATES';
CREATE TABLE times (id INT PRIMARY KEY, da DATE, dt DATETIME(5), ts TIMESTAMP(3) NULL, tm TIME(3), e ENUM('a', 'b'), s SET('a', 'b'));
INSERT INTO times VALUES (1, '0000-00-00', '0000-00-00', 0, '-838:59:59', 'neither', 'neither'), (2, '2020-00-15', '2021-02-31 23:59:59.99999', '1970-01-01 00:00:01', '-00:00:00.001', 'b', 'b,a');
CREATE TABLE numbers (i BIGINT, u BIGINT UNSIGNED, f FLOAT, d DOUBLE, z DECIMAL(6,2) ZEROFILL);
INSERT INTO numbers VALUES (-9223372036854775808, 18446744073709551615, 1e-45, 5e-324, 1), (127, 128, -0e0, -0e0, 0), (128, 32768, 16777217, 1e15, 9999.99), (-129, 2147483648, NULL, 1.7976931348623157e308, NULL);
UPDATE numbers SET i = i + 1;
CREATE TABLE documents (j JSON, KEY ((CAST(j->'$.tags' AS UNSIGNED ARRAY))));
INSERT INTO documents VALUES ('null'), (NULL), ('true'), ('""'), ('[]'), ('1.0'), ('1e100'), ('18446744073709551615'), ('[-9223372036854775808, -70000, 70000, -1]'),
  ('{"bb": 1, "a": {"": [[], {}, false]}, "c": "\\u0000\\n\\"🦊", "tags": [1, 2]}'), (JSON_OBJECT('long', REPEAT('x', 70000), 'n', -70000, 'no', NULL)),
  (JSON_ARRAY(DATE '2020-01-02', TIMESTAMP '2020-01-02 03:04:05.678', TIME '-100:02:03.5', -12.5, 0.25, x'00ff'));
UPDATE documents SET j = JSON_SET(j, '$.bb', 2) WHERE JSON_TYPE(j) = 'OBJECT';
ALTER TABLE documents ADD n INT;
UPDATE documents SET n = 1;
