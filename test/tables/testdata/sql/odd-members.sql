-- Tests members whose names look like numbers, need escapes or have four bytes, and a SET's highest bit.
CREATE TABLE moods (e ENUM('2', '1', '🦊', '🐺', 'it''s', 'a\\b', ' x', 'X', 'x') PRIMARY KEY, s SET('2', '1', '🦊', '🐺'));
INSERT moods VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 8), (6, 15), (7, 0), (8, 0), (9, 0);
DELETE FROM moods WHERE e + 0 IN (1, 4, 6, 9);
CREATE TABLE flags (s SET(
  '', '1', '2', '3', '4', '5', '6', '7', '8', '9', '10', '11', '12', '13', '14', '15', '16', '17', '18', '19', '20', '21', '22', '23', '24', '25', '26',
  '27', '28', '29', '30', '31', '32', '33', '34', '35', '36', '37', '38', '39', '40', '41', '42', '43', '44', '45', '46', '47', '48', '49', '50', '51',
  '52', '53', '54', '55', '56', '57', '58', '59', '60', '61', '62', '63') PRIMARY KEY);
INSERT flags VALUES ('63'), ('62,63'), ('1');
DELETE FROM flags WHERE s = '63';
