"""A Flask service under OpenTelemetry's SDK, which exports over gRPC. Every order fails, and logs its trace id."""

import urllib.error
import urllib.request

from flask import Flask
from opentelemetry import trace
from opentelemetry.exporter.otlp.proto.grpc.trace_exporter import OTLPSpanExporter
from opentelemetry.instrumentation.flask import FlaskInstrumentor
from opentelemetry.instrumentation.urllib import URLLibInstrumentor
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor

provider = TracerProvider()
provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter()))
trace.set_tracer_provider(provider)
app = Flask(__name__)
FlaskInstrumentor.instrument_app(app)
URLLibInstrumentor().instrument()


@app.get("/orders/<int:order>")
def get_order(order: int) -> tuple[str, int]:
    try:
        with trace.get_tracer(__name__).start_as_current_span("reserve", attributes={"order": order}):
            # These send no header, so only the SDK knows their id.
            if order % 2:
                raise ValueError(f"order {order} is odd")
            urllib.request.urlopen(f"http://stock:8080/items/{order}")
    except (ValueError, urllib.error.HTTPError):
        print(f"ERROR order={order} trace_id={trace.get_current_span().get_span_context().trace_id:032x}", flush=True)
    return "failed", 500


app.run("0.0.0.0", 8080)
