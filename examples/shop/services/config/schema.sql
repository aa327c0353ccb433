CREATE TABLE product_rows AS
SELECT id, 'a product' AS name, (700000 + id::bigint * 104729 % 99991)::text AS sku FROM generate_series(0, 20020) AS id;
ALTER TABLE product_rows ADD PRIMARY KEY (id);

-- Each customer has 6 to 16 orders.
CREATE TABLE order_rows AS
SELECT customer::text, (10000000 + (customer::bigint * 16 + line) * 7919 % 9999991)::text AS number, 499 + line AS cents
FROM generate_series(100001, 120000) AS customer, generate_series(0, 5 + customer % 11) AS line;
CREATE INDEX ON order_rows USING hash (customer);
CREATE INDEX ON order_rows USING hash (number);

-- An incident slows the queries of a view by raising its pause.
CREATE TABLE pauses (name text, ms float);
INSERT INTO pauses VALUES ('products', 0), ('orders', 0);
CREATE FUNCTION pause(view_name text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    PERFORM pg_sleep(ms / 1000 * (0.5 + random())) FROM pauses WHERE name = view_name;
    RETURN true;
END $$;
CREATE VIEW products AS SELECT * FROM product_rows WHERE (SELECT pause('products'));
CREATE VIEW orders AS SELECT * FROM order_rows WHERE (SELECT pause('orders'));
ANALYZE;
