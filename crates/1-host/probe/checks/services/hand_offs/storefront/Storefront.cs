// An MVC controller behind a middleware, with a typed client from IHttpClientFactory. Only the log says whose a call is.
using System.Diagnostics;
using Microsoft.AspNetCore.Mvc;

var builder = WebApplication.CreateBuilder();
builder.Logging.SetMinimumLevel(LogLevel.Warning);
builder.Services.AddControllers();
builder.Services.AddHttpClient<Backend>(client => client.BaseAddress = new Uri("http://198.18.0.3:9000/"));
var app = builder.Build();
app.Use(async (context, next) =>
{
    context.Response.Headers["X-Served-By"] = "storefront";
    await next(context);
});
app.MapControllers();
app.Run("http://*:8000");

public class Backend(HttpClient client)
{
    public async Task<string> Get(string path, string request, CancellationToken cancelled = default)
    {
        for (long end = Stopwatch.GetTimestamp() + Random.Shared.Next(200_000); Stopwatch.GetTimestamp() < end;) { }
        var mark = $"mk{Random.Shared.NextInt64():x16}";
        Console.Out.Write($"call {request} {mark}\n");
        using var call = new HttpRequestMessage(HttpMethod.Get, path) { Headers = { { "X-Mark", mark } } };
        using var reply = await client.SendAsync(call, cancelled).ConfigureAwait(false);
        return await reply.EnsureSuccessStatusCode().Content.ReadAsStringAsync(cancelled).ConfigureAwait(false);
    }
}

[ApiController]
public class OrdersController(Backend backend) : ControllerBase
{
    Task<string> Get(string path) => backend.Get(path, Request.Headers["X-Mark"].ToString(), HttpContext.RequestAborted);

    [HttpGet("chain")]
    public async Task<IActionResult> Chain() => Ok(await Get("users") + await Get("orders") + await Get("prices"));

    [HttpGet("loop")]
    public async ValueTask<int> Loop()
    {
        var bytes = 0;
        for (var left = Random.Shared.Next(1, 41); left > 0; left--)
        {
            bytes += (await Get("items")).Length;
        }
        return bytes;
    }

    [HttpGet("wait")]
    public async Task<string> Wait()
    {
        await Get("users");
        await Task.Delay(Random.Shared.Next(50, 150));
        return await Task.Run(() => Get("orders"));
    }

    [HttpGet("fan")]
    public async Task<string[]> Fan() => await Task.WhenAll(Enumerable.Range(0, 20).Select(_ => Get("items")));

    [HttpGet("joins")]
    public async Task Joins()
    {
        foreach (var call in Enumerable.Range(0, 20).Select(_ => Get("items")).ToList())
        {
            await call;
        }
    }

    // Its workers are awaited only through a TaskCompletionSource.
    [HttpGet("latch")]
    public Task Latch() => Parallel.ForEachAsync(Enumerable.Range(0, 20), async (_, _) => await Get("stock"));

    [HttpGet("forget")]
    public async Task<string> Forget()
    {
        await Get("users");
        _ = backend.Get("audit", Request.Headers["X-Mark"].ToString());
        return await Get("orders");
    }
}
