// A terminal middleware, with a named client behind a handler that retries. Only the log says whose a call is.
using System.Diagnostics;

var builder = WebApplication.CreateBuilder();
builder.Logging.SetMinimumLevel(LogLevel.Warning);
builder.Services.AddTransient<Retries>().AddTransient<Visits>().AddResponseCompression();
builder.Services.AddHttpClient("records", client => client.Timeout = TimeSpan.FromSeconds(99)).AddHttpMessageHandler<Retries>();
var app = builder.Build();
app.UseExceptionHandler(failed => failed.Run(context => context.Response.WriteAsync("failed")));
app.UseResponseCompression().UseMiddleware<Visits>();
app.Run("http://*:8000");

class Retries : DelegatingHandler
{
    protected override async Task<HttpResponseMessage> SendAsync(HttpRequestMessage call, CancellationToken cancelled)
    {
        for (var left = 2; ; left--)
        {
            var reply = await base.SendAsync(call, cancelled);
            if (reply.IsSuccessStatusCode || left == 0)
            {
                return reply;
            }
        }
    }
}

class Visits(IHttpClientFactory clients) : IMiddleware
{
    string patient;

    async ValueTask<int> Ask(string path, CancellationToken cancelled)
    {
        for (long end = Stopwatch.GetTimestamp() + Random.Shared.Next(200_000); Stopwatch.GetTimestamp() < end;) { }
        var mark = $"mk{Random.Shared.NextInt64():x16}";
        Console.Out.Write($"call {patient} {mark}\n");
        using var client = clients.CreateClient("records");
        client.DefaultRequestHeaders.Add("X-Mark", mark);
        await using var body = await client.GetStreamAsync($"http://198.18.0.3:9000/{path}", cancelled);
        return (await new StreamReader(body).ReadToEndAsync(cancelled)).Length;
    }

    async Task<int> Pages(int left, CancellationToken cancelled) =>
        left == 0 ? 0 : await Ask("items", cancelled) + await Pages(left - 1, cancelled);

    async Task<int> Fan(CancellationToken cancelled)
    {
        var bytes = await Ask("users", cancelled);
        using var gate = new SemaphoreSlim(8);
        var calls = new List<Task<int>>();
        while (calls.Count < 20)
        {
            calls.Add(InGate());
        }
        return bytes + (await Task.WhenAll(calls)).Sum() + await Ask("prices", cancelled);

        async Task<int> InGate()
        {
            await gate.WaitAsync(cancelled);
            try
            {
                return await Ask("items", cancelled);
            }
            finally
            {
                gate.Release();
            }
        }
    }

    async Task<int> Chain(CancellationToken cancelled)
    {
        var user = Ask("users", cancelled).AsTask();
        await Task.WhenAny(user, Task.Delay(TimeSpan.FromSeconds(99), cancelled));
        var order = await Task.Factory.StartNew(() => Ask("orders", cancelled).AsTask()).Unwrap();
        return await user + order + await Ask("prices", cancelled).ConfigureAwait(false);
    }

    async Task<int> Wait(CancellationToken cancelled)
    {
        var user = await Ask("users", cancelled);
        await Task.Delay(Random.Shared.Next(50, 150), cancelled);
        return user + await Ask("orders", cancelled);
    }

    public async Task InvokeAsync(HttpContext context, RequestDelegate unused)
    {
        patient = context.Request.Headers["X-Mark"];
        using var limit = CancellationTokenSource.CreateLinkedTokenSource(context.RequestAborted);
        var bytes = await (context.Request.Path.Value switch
        {
            "/chain" => Chain(limit.Token),
            "/loop" => Pages(Random.Shared.Next(1, 41), limit.Token),
            "/wait" => Wait(limit.Token),
            _ => Fan(limit.Token),
        });
        await context.Response.WriteAsJsonAsync(new { bytes });
    }
}
