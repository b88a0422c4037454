-- Tests tables that are renamed out of the subscription and into it, or are made like one outside it.
CREATE DATABASE attic;
CREATE TABLE attic.model (id INT PRIMARY KEY, s CHAR(4) DEFAULT 'like');
CREATE TABLE a LIKE attic.model;
CREATE TABLE b LIKE attic.model;
USE attic;
CREATE TABLE `other-databases`.c LIKE model;
USE `other-databases`;
INSERT INTO a (id) VALUES (1);
INSERT INTO b (id) VALUES (2);
INSERT INTO c (id) VALUES (3);

RENAME TABLE a TO attic.a;
RENAME TABLE b TO attic.b, c TO attic.c;
CREATE TABLE a (id INT PRIMARY KEY);

UPDATE attic.b SET s = 'away';
ALTER TABLE attic.b ADD n INT DEFAULT 1;
RENAME TABLE attic.b TO b;
INSERT INTO b (id) VALUES (4);
CREATE TABLE parted LIKE attic.model;
ALTER TABLE parted PARTITION BY HASH (id) PARTITIONS 2;
INSERT INTO parted (id) VALUES (6), (7);
ALTER TABLE parted EXCHANGE PARTITION p1 WITH TABLE attic.c;
DROP DATABASE attic;

DROP DATABASE `other-databases`;
CREATE DATABASE `other-databases`;
USE `other-databases`;
ALTER DATABASE CHARACTER SET latin1;
CREATE TABLE b (s CHAR(1));
INSERT INTO b VALUES ('é');
