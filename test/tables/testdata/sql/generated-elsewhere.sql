-- Stored values that another session would compute otherwise, and virtual ones that only a lenient session can.
SET time_zone = '+08:00', sql_mode = '';
CREATE TABLE zoned (id INT PRIMARY KEY, at TIMESTAMP NULL, day DATE AS (DATE(at)) STORED, wall DATETIME AS (FROM_UNIXTIME(id)) STORED);
INSERT zoned (id, at) VALUES (1, '2024-01-02 03:00:00');
CREATE TABLE clipped (id INT PRIMARY KEY, s VARCHAR(9), n INT AS (CAST(s AS SIGNED)) STORED, small TINYINT AS (id * 100) VIRTUAL);
INSERT clipped (id, s) VALUES (0, '12abc'), (1, '7'), (5, 'x');
CREATE TABLE priced (id INT PRIMARY KEY, label VARCHAR(20) AS (CONCAT(id, ' €')) VIRTUAL, g INT);
INSERT priced (id, g) VALUES (1, 7);
SET time_zone = DEFAULT;

ALTER TABLE priced DROP g, ADD g INT AS (id * 2) VIRTUAL;
INSERT priced (id) VALUES (2);
ALTER TABLE priced DROP g, ADD g INT DEFAULT 4;
INSERT priced (id) VALUES (3);
CREATE TABLE chained (id INT PRIMARY KEY, a INT, thrice INT AS (a * 3) STORED, more INT AS (thrice + 1) VIRTUAL);
INSERT chained (id, a) VALUES (1, 2);
ALTER TABLE chained MODIFY a DOUBLE, MODIFY thrice INT AS (ABS(a * 3)) STORED;
