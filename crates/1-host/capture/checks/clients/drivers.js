// Node's drivers. `drivers.py` does the same with Python's.
const amqplib = require("amqplib");
const { Kafka, CompressionTypes } = require("kafkajs");
const memjs = require("memjs");
const { MongoClient } = require("mongodb");
const nats = require("nats");

const HOST = "127.0.0.1";
const LARGE = "CANARY".repeat(50000);
const ignore = () => {};

async function mongodb() {
  for (const compressors of ["none", "zlib"]) {
    const client = new MongoClient(`mongodb://${HOST}`, { compressors });
    const shipments = client.db("shop").collection("shipments");
    await shipments.drop();
    await shipments.insertMany([0, 1, 2].map((_id) => ({ _id, note: "CANARY".repeat(5000) })));
    await shipments.insertOne({ _id: 1 }).catch(ignore);
    await shipments.find({ note: { $ne: "CANARY" } }, { batchSize: 2 }).toArray();
    await shipments.findOne({ $CANARY: 1 }).catch(ignore);
    await client.close();
  }
}

async function memcached() {
  const client = memjs.Client.create(HOST, { timeout: 20, conntimeout: 20, retries: 1 });
  await client.set("CANARY", LARGE);
  await client.get("CANARY");
  await client.get("none");
  await client.increment("CANARY", 1).catch(ignore);
  client.close();
}

async function amqp() {
  await amqplib.connect(`amqp://guest:CANARY@${HOST}`).catch(ignore);
  const connection = await amqplib.connect(`amqp://${HOST}`);
  const [plain, confirmed] = [await connection.createChannel(), await connection.createConfirmChannel()];
  for (let number = 0; number < 6; number++) {
    [plain, confirmed][number % 2].sendToQueue("orders", Buffer.from(`node ${number}${LARGE.slice(0, 60000 * number)}`));
  }
  await confirmed.waitForConfirms();
  await new Promise((done) => confirmed.on("error", done).publish("missing", "CANARY", Buffer.alloc(0)));
  let count = 0;
  await new Promise((done) =>
    plain.consume("orders", (message) => {
      count++ ? plain.ack(message) : plain.nack(message, false, false);
      if (count == 6) done();
    }),
  );
  await plain.close();
  await connection.close();
}

async function kafka(port) {
  const client = new Kafka({ brokers: [`${HOST}:${port}`] });
  const [producer, consumer] = [client.producer(), client.consumer({ groupId: "node", maxWaitTimeInMs: 200 })];
  await Promise.all([producer.connect(), consumer.subscribe({ topic: "orders" })]);
  const fetched = new Promise((done) => consumer.on(consumer.events.FETCH, done));
  let count = 0;
  const consumed = new Promise((done) => consumer.run({ eachMessage: async () => ++count == 4 && done() }));
  await fetched;
  for (const compression of [CompressionTypes.None, CompressionTypes.GZIP]) {
    const messages = [0, 1].map((partition) => ({ partition, key: "CANARY", value: LARGE }));
    await producer.send({ topic: "orders", compression, messages });
  }
  await consumed;
  await Promise.all([producer.disconnect(), consumer.disconnect()]);
}

async function talkNats() {
  const client = await nats.connect({ servers: HOST });
  client.subscribe("orders", { callback: (_, message) => message.respond("CANARY") });
  client.publish("orders", `node${LARGE}`);
  await client.request("orders", "node CANARY", { timeout: 20000 });
  await client.request("user.canary", "", { timeout: 20000 }).catch(ignore);
  await client.jetstream().publish("jobs", "CANARY");
  await client.close();
}

mongodb()
  .then(memcached)
  .then(amqp)
  .then(() => kafka(process.argv[2]))
  .then(talkNats);
