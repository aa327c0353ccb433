CREATE TABLE products AS SELECT id, 'product ' || id AS name FROM generate_series(1, 10010) AS id;
ALTER TABLE products ADD PRIMARY KEY (id);

-- Each cart has one to four lines.
CREATE TABLE lines AS
SELECT cart, 1 + (cart * 31 + line * 977) % 10000 AS product
FROM generate_series(1, 10000) AS cart, generate_series(0, cart % 4) AS line;
CREATE INDEX ON lines (cart);

CREATE TABLE orders (cart integer, visit text);
ANALYZE;
