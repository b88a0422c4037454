-- Tests that a double inside JSON keeps its last bit, and that its neighbours keep their types.
CREATE TABLE places (id INT PRIMARY KEY, j JSON);
INSERT places VALUES (1, JSON_ARRAY(121.69707773411375e0, 31.762997127848674e0)), (2, CAST(-121.69707773411375e0 AS JSON)),
  (3, JSON_OBJECT('', 5e-324, 'it''s "\\', JSON_ARRAY(1e0, 1, TRUE, FALSE, NULL, '1.5e3', 'null', '[🦊]\n', JSON_ARRAY(), JSON_OBJECT()),
    'ends', CAST('[-9223372036854775808, 18446744073709551615]' AS JSON)));
INSERT places WITH RECURSIVE n (i) AS (SELECT 10 UNION SELECT i + 1 FROM n WHERE i < 300)
  SELECT i, JSON_OBJECT('x', SQRT(i) * 7, 'far', POW(10, i - 150)) FROM n;
UPDATE places SET j = JSON_ARRAY(j, 0.5e0) WHERE id < 20;
