// A packet capture, since call records hold ids only as hashes under this machine's key.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { START_NS } from "./recording.js";
import { scratch } from "./reqpath.js";

const [SYN, SYN_ACK, DATA] = [0x02, 0x12, 0x18];
const ETHERNET = Buffer.from("0200000000010200000000020800", "hex");

/** @typedef {{ address: number, port: number, seq: number }} End */

/** Big-endian, as the capture's first word says of its own headers too. @param {number[]} values */
const words = (...values) => Buffer.from(values.map((it) => (it >>> 0).toString(16).padStart(8, "0")).join(""), "hex");

/** @param {number} atMs @param {End} from @param {End} to @param {number} flags */
function packet(atMs, from, to, flags, text = "") {
  const ip = words(0x4500_0028 + text.length, 0x4000, 0x4006_0000, from.address, to.address);
  const tcp = words((from.port << 16) | to.port, from.seq, flags === SYN ? 0 : to.seq, 0x5000_ffff | (flags << 16), 0);
  const frame = Buffer.concat([ETHERNET, ip, tcp, Buffer.from(text)]);
  from.seq += text.length || 1;
  return Buffer.concat([words(Number(START_NS / 1_000_000_000n), atMs * 1000, frame.length, frame.length), frame]);
}

/** Writes one request for each path, with its `X-Request-Id`. @param {Record<string, string>} idOfPath */
export function captureWithIds(idOfPath) {
  const packets = Object.entries(idOfPath).flatMap(([path, id], index) => {
    const client = { address: 0x0a00_0001, port: 30_000 + index, seq: 1000 * (index + 1) };
    const server = { address: 0x0a00_0002, port: 8080, seq: 500_000 };
    const atMs = 10 * index;
    return [
      packet(atMs, client, server, SYN),
      packet(atMs + 1, server, client, SYN_ACK),
      packet(atMs + 2, client, server, DATA, `GET ${path} HTTP/1.1\r\nHost: shop\r\nX-Request-Id: ${id}\r\n\r\n`),
      packet(atMs + 7, server, client, DATA, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"),
    ];
  });
  const path = join(scratch, "ids.pcap");
  writeFileSync(path, Buffer.concat([words(0xa1b2_c3d4, 0x0002_0004, 0, 0, 65_535, 1), ...packets]));
  return path;
}
