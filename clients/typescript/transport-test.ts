import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import { test } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";
import { rootCertificates } from "node:tls";

import { StoreService } from "./src/quire/v1/quire_pb.js";
import { Transport } from "./src/transport.js";

// The handshake never ends, so the request's write stays pending. Timers fire in order, however slow the machine is.
await test("a pending write does not extend the timeout", async () => {
  const [server, timeoutMs] = [net.createServer((socket) => socket.on("error", () => undefined).resume()).listen(0, "127.0.0.1"), 400];
  await once(server, "listening");
  const transport = new Transport("", rootCertificates[0]);
  const address = `127.0.0.1:${(server.address() as net.AddressInfo).port}`;
  let result = "pending";
  transport.sendRequest(address, StoreService.method.read, {}, { timeoutMs, clusterId: "", lineage: "" }).catch((error: unknown) => (result = String(error)));
  await setTimeout(timeoutMs * 1.5);
  // A destroyed request reports its error in a later iteration of the event loop.
  for (let iteration = 0; iteration < 10; iteration++) await setImmediate();
  transport.close();
  server.close();
  assert.match(result, /the request timed out/);
});

await test("a request carries only a well-formed traceparent", async () => {
  const received: unknown[] = [];
  const server = http.createServer((request, response) => {
    received.push(request.headers.traceparent);
    response.setHeader("Content-Type", "application/proto").end();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const [address, traceparent] = [`127.0.0.1:${(server.address() as net.AddressInfo).port}`, `00-${"a".repeat(32)}-${"b".repeat(16)}-01`];
  for (const getTraceparent of [() => traceparent, () => undefined, () => `${traceparent}\n`, () => assert.fail("no span")]) {
    const transport = new Transport("", undefined, getTraceparent);
    await transport.sendRequest(address, StoreService.method.read, {}, { timeoutMs: 60_000, clusterId: "", lineage: "" });
    transport.close();
  }
  server.close();
  assert.deepEqual(received, [traceparent, undefined, undefined, undefined]);
});
