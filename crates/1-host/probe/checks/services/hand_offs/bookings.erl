%% MochiWeb, with a process for each connection. Only the log says whose a call is.
%% With `own` a process borrows a socket from a table and writes its call itself. With `httpc` that client's processes do.
-module(bookings).
-export([main/1]).

main([Client]) ->
    {ok, _} = application:ensure_all_started(inets),
    ok = httpc:set_options([{max_sessions, 12000}, {max_keep_alive_length, 0}]),
    ets:new(lines, [named_table, public, ordered_set]),
    register(keeper, self()),
    persistent_term:put(log, element(2, file:open("/dev/stdout", [append]))),
    os:getenv("CHURN") == false orelse spawn_link(fun churn/0),
    Options = [{port, 8000}, {max, 4000}, {backlog, 4096}, {nodelay, true}],
    {ok, _} = mochiweb_http:start([{loop, fun(Head) -> serve(Client, Head) end} | Options]),
    timer:sleep(infinity).

churn() ->
    code:purge(mochiweb_html),
    {module, _} = code:load_file(mochiweb_html),
    lists:foreach(fun erlang:garbage_collect/1, processes()),
    file:write(persistent_term:get(log), "churned\n"),
    timer:sleep(100),
    churn().

serve(Client, Head) ->
    Request = mochiweb_request:get_header_value("x-mark", Head),
    Fetch = fun(Path) -> fetch(Client, Path, mark(Request)) end,
    Own = self(),
    Spread = fun(Path) -> [spawn_link(fun() -> Fetch(Path), Own ! {done, self()} end) || _ <- lists:seq(1, 20)] end,
    case mochiweb_request:get(path, Head) of
        "/chain" -> lists:foreach(Fetch, ["users", "orders", "prices"]);
        "/loop" -> [Fetch("items") || _ <- lists:seq(1, rand:uniform(40))];
        "/wait" -> Fetch("users"), timer:sleep(50 + rand:uniform(100)), Fetch("orders");
        "/joins" -> [receive {done, Helper} -> ok end || Helper <- Spread("items")];
        _ -> [receive {done, _} -> ok end || _ <- Spread("stock")]
    end,
    mochiweb_request:respond({200, [], "ok"}, Head).

spin(Until) -> erlang:monotonic_time(microsecond) >= Until orelse spin(Until).

mark(Request) ->
    spin(erlang:monotonic_time(microsecond) + rand:uniform(200)),
    Mark = lists:flatten(io_lib:format("mk~16.16.0b", [rand:uniform(1 bsl 58)])),
    file:write(persistent_term:get(log), ["call ", Request, " ", Mark, "\n"]),
    Mark.

fetch(httpc, Path, Mark) ->
    {ok, _} = httpc:request(get, {"http://198.18.0.3:9000/" ++ Path, [{"x-mark", Mark}]}, [], []);
fetch(own, Path, Mark) ->
    Line = borrow(),
    ok = gen_tcp:send(Line, ["GET /", Path, " HTTP/1.1\r\nHost: callee\r\nX-Mark: ", Mark, "\r\n\r\n"]),
    {ok, _} = gen_tcp:recv(Line, 0),
    ets:insert(lines, {erlang:unique_integer([monotonic]), Line}).

borrow() ->
    case ets:last(lines) of
        '$end_of_table' ->
            {ok, Line} = gen_tcp:connect({198, 18, 0, 3}, 9000, [binary, {active, false}, {nodelay, true}]),
            ok = gen_tcp:controlling_process(Line, whereis(keeper)),
            Line;
        Key ->
            case ets:take(lines, Key) of [{_, Line}] -> Line; [] -> borrow() end
    end.
