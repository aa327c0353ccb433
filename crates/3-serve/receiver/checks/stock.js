// A Node service under OpenTelemetry's SDK, which exports JSON over HTTP. Nothing is in stock.
const { trace, SpanStatusCode } = require("@opentelemetry/api");
const { OTLPTraceExporter } = require("@opentelemetry/exporter-trace-otlp-http");
const { HttpInstrumentation } = require("@opentelemetry/instrumentation-http");
const { resourceFromAttributes } = require("@opentelemetry/resources");
const { BatchSpanProcessor, NodeTracerProvider } = require("@opentelemetry/sdk-trace-node");

new NodeTracerProvider({
  resource: resourceFromAttributes({ "service.name": "stock" }),
  spanProcessors: [new BatchSpanProcessor(new OTLPTraceExporter(), { scheduledDelayMillis: 200 })],
}).register();
new HttpInstrumentation().enable();

require("node:http")
  .createServer((request, response) => {
    const span = trace.getTracer("stock").startSpan("look up");
    span.recordException(new RangeError(`${request.url} is sold out`));
    span.setStatus({ code: SpanStatusCode.ERROR }).end();
    response.writeHead(503).end();
  })
  .listen(8080, "0.0.0.0");
