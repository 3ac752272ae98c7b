// Runs the workload of its argument in one client, and prints the results of its editors. See main.go.
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "../../clients/typescript/dist/src/index.js";

const workload = JSON.parse(process.argv[2]);
const client = await Client.connect({ endpoints: [workload.endpoint] });

async function editFolder(transaction) {
  const manifest = (await transaction.listObjects(workload.folder)).entries.at(-1);
  transaction.putObject(manifest.key, "manifest", { metadata: { count: String(Number(manifest.metadata.count) + 1) } });
}

async function runEditor() {
  const result = { attemptCount: 0, latenciesMs: [] };
  do {
    const startTime = performance.now();
    const { attemptCount } = await client.runTransaction(editFolder);
    result.attemptCount += attemptCount;
    result.latenciesMs.push(performance.now() - startTime);
  } while (Date.now() < workload.endTimeMs);
  return result;
}

await sleep(Math.max(workload.startTimeMs - Date.now(), 0));
console.log(JSON.stringify(await Promise.all(Array.from({ length: workload.editorCount }, runEditor))));
client.close();
