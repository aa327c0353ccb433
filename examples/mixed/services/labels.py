"""A Celery worker on RabbitMQ. It acknowledges a task before it runs it."""

import celery
from stores import shipments
from truth import SECRET, call, processing

app = celery.Celery("labels", broker=f"amqp://shop:{SECRET}@rabbitmq//")
app.conf.update(task_default_queue="labels", worker_enable_remote_control=False)


def label(number: int, reference: int, note: str) -> None:
    processing(reference, "labels")
    with call(reference, "update shipments"):
        shipments.update_one({"order": number}, {"$set": {"label": note}})


print_label = app.task(label, name="label")
