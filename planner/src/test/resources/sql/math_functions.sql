SELECT id, ABS(price), ABS(quantity), ABS(weight), SIGN(price), SIGN(quantity), SIGN(weight), MOD(quantity, 3), price % 7 FROM orders;
SELECT id, FLOOR(price), CEIL(price), ROUND(price), ROUND(price, 1), ROUND(price, -1), TRUNC(price), ROUND(id, -1) FROM orders;
SELECT id, FLOOR(weight), CEILING(weight), ROUND(weight, 2), TRUNC(weight), CAST(weight AS INTEGER), CAST(weight AS DECIMAL(5, 1)) FROM orders;
SELECT id, SQRT(id), CBRT(price), EXP(weight), LN(id), LOG10(id), LOG2(id), LOG(id), LOG(3, id), POWER(weight, 2), POW(id, 0.5) FROM orders;
SELECT id, SIN(weight), COS(weight), TAN(weight), ATAN(weight), ATAN2(weight, id), ASIN(weight / 8), ACOS(weight / 8), SINH(weight), DEGREES(weight), RADIANS(id), PI() FROM orders;
SELECT id, ISNAN(approximate), ISINF(approximate), -approximate, approximate + 1, approximate > 1e300, LEAST(approximate, 5) FROM extremes;
SELECT id, -exact, ABS(exact), exact > large, CAST(large AS DECIMAL(38, 5)), CAST(exact AS VARCHAR), CAST(large AS VARCHAR), TRY_CAST(exact AS BIGINT), TRY_CAST(large AS INTEGER) FROM extremes;
SELECT id, CAST(large AS DECIMAL(19, 0)) * CAST(small AS DECIMAL(10, 0)), exact - small * 0 FROM extremes;
SELECT id, credit * credit, credit + 0.00001, CAST(credit AS DOUBLE), CAST(credit AS REAL), CAST(credit AS TINYINT) FROM customers WHERE credit < 127;
