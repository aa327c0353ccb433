// Minimal APIs with one static client, in other idioms than those of Storefront. Only the log says whose a call is.
using System.Diagnostics;
using System.Runtime.Loader;

var builder = WebApplication.CreateBuilder();
builder.Logging.SetMinimumLevel(LogLevel.Warning);
builder.Services.AddScoped<Trips>().AddHttpContextAccessor();
var app = builder.Build();
var routes = app.MapGroup("").AddEndpointFilter(async (context, next) => await next(context) ?? "ok");
routes.MapGet("/chain", async (Trips trips) =>
{
    var user = await trips.Fetch("users");
    await Task.Yield();
    return user + await trips.Fetch("orders").ContinueWith(_ => trips.Fetch("prices")).Unwrap();
});
routes.MapGet("/loop", async (Trips trips) =>
{
    var bytes = 0;
    await foreach (var page in trips.Pages())
    {
        bytes += page;
    }
    return bytes;
});
routes.MapGet("/wait", async (Trips trips) =>
{
    await trips.Fetch("users");
    using var timer = new PeriodicTimer(TimeSpan.FromMilliseconds(Random.Shared.Next(50, 150)));
    await timer.WaitForNextTickAsync();
    return await trips.Fetch("orders").WaitAsync(TimeSpan.FromSeconds(99));
});
routes.MapGet("/fan", async (Trips trips) =>
    (await Task.WhenAll(Enumerable.Range(0, 20).Select(_ => Task.Run(() => trips.Fetch("items"))))).Sum());
routes.MapGet("/joins", async (Trips trips) =>
{
    var (calls, bytes) = (Enumerable.Range(0, 20).Select(_ => trips.Fetch("items")).ToArray(), 0);
    for (var index = 0; index < calls.Length; index++)
    {
        bytes += await calls[index];
    }
    return bytes;
});
routes.MapGet("/latch", async (Trips trips) =>
{
    var (done, left) = (new TaskCompletionSource<int>(), 20);
    async Task FetchOne()
    {
        await trips.Fetch("stock");
        _ = Interlocked.Decrement(ref left) == 0 && done.TrySetResult(0);
    }
    for (var index = 0; index < 20; index++)
    {
        _ = FetchOne();
    }
    return await done.Task;
});
if (Environment.GetEnvironmentVariable("CHURN") != null)
{
    new Thread(Churn.Run).Start();
}
app.Run("http://*:8000");

class Trips(IHttpContextAccessor served)
{
    static readonly HttpClient Client = new(new SocketsHttpHandler { PooledConnectionLifetime = TimeSpan.FromMinutes(2) });
    readonly string request = served.HttpContext.Request.Headers["X-Mark"].ToString();

    public async Task<int> Fetch(string path)
    {
        for (long end = Stopwatch.GetTimestamp() + Random.Shared.Next(200_000); Stopwatch.GetTimestamp() < end;) { }
        var mark = $"mk{Random.Shared.NextInt64():x16}";
        Console.Out.Write($"call {request} {mark}\n");
        var call = new HttpRequestMessage(HttpMethod.Get, $"http://198.18.0.3:9000/{path}") { Headers = { { "X-Mark", mark } } };
        using var reply = await Churn.Wrap(Client.SendAsync(call, HttpCompletionOption.ResponseHeadersRead));
        return (await reply.Content.ReadAsByteArrayAsync()).Length;
    }

    public async IAsyncEnumerable<int> Pages()
    {
        for (var left = Random.Shared.Next(1, 41); left > 0; left--)
        {
            yield return await Fetch("items");
        }
    }
}

// With CHURN set, calls are awaited by copies of this assembly that are loaded and unloaded all the time.
public static class Churn
{
    public static Func<Task<HttpResponseMessage>, Task<HttpResponseMessage>> Wrap = call => call;

    public static async Task<HttpResponseMessage> Step(Task<HttpResponseMessage> call) => await call;

    public static void Run()
    {
        while (true)
        {
            var context = new AssemblyLoadContext(null, isCollectible: true);
            var copy = context.LoadFromAssemblyPath(typeof(Churn).Assembly.Location).GetType(nameof(Churn));
            Wrap = copy.GetMethod(nameof(Step)).CreateDelegate<Func<Task<HttpResponseMessage>, Task<HttpResponseMessage>>>();
            Thread.Sleep(100);
            context.Unload();
            GC.Collect(GC.MaxGeneration, GCCollectionMode.Forced, blocking: true, compacting: true);
            Console.Out.Write("churned\n");
        }
    }
}
