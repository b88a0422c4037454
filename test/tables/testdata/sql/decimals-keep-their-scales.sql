-- Tests that two decimals in one row each keep their own scale.
CREATE TABLE p22 (id INT PRIMARY KEY, price DECIMAL(12,2), rate DECIMAL(4,4));
INSERT INTO p22 VALUES (1, 19.99, 0.0725), (2, -0.01, -0.9999);
