<?php
// Behind nginx, on a Unix socket. It logs its calls as truth.py does.
function call(int $reference, string $name, callable $action): mixed {
    $from = (int) (microtime(true) * 1e9);
    $result = $action();
    $until = (int) (microtime(true) * 1e9);
    file_put_contents(__DIR__ . '/track-calls.log', "call $reference track $from $until $name\n", FILE_APPEND);
    return $result;
}

if (file_exists(__DIR__ . '/broken-php')) {
    function_that_is_gone();
}
$reference = (int) basename(parse_url($_SERVER['REQUEST_URI'], PHP_URL_PATH));
$database = new PDO('mysql:host=mysql;dbname=shop', 'shop', 'CANARY7', [PDO::ATTR_PERSISTENT => true]);
$query = "SELECT note FROM parcels WHERE id = $reference % 1000 AND note <> 'CANARY7'";
$parcel = call($reference, 'SELECT parcels', fn() => $database->query($query)->fetchColumn());
$url = 'http://app-' . ($reference % 3 + 1) . ":8080/orders/$reference?key=CANARY7";
$order = call($reference, 'GET /orders/{id}', fn() => @file_get_contents($url));
http_response_code($order === false ? 502 : 200);
echo $parcel, $order;
