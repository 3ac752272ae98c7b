import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { startBrowser, testOptions, waitUntil, Workspace } from "./fixture.js";

/** Runs step in a loop until the test ends. @param {import("node:test").TestContext} t @param {() => Promise<unknown>} step @param {number} loopCount */
function repeatDuringTest(t, step, loopCount = 1) {
  let isRunning = true;
  const loops = Array.from({ length: loopCount }, async () => {
    while (isRunning) await step();
  });
  t.after(() => {
    isRunning = false;
    return Promise.all(loops);
  });
}

test("the console shows the cause of a problem", testOptions, async (suite) => {
  const workspace = new Workspace(suite);
  const getOutput = workspace.startCommand(["dev", "--dir", "data", "--port", "0"]);
  await waitUntil(() => getOutput().includes("accepts commits"), "the cluster has started");
  const consoleUrl = getOutput().match(/Console: (\S+)/)?.[1] ?? assert.fail(`no URL in ${getOutput()}`);
  const { origin, host } = new URL(consoleUrl);
  /** @type {{ nodes: { id: number, pid: number }[] }} */
  const { nodes } = JSON.parse(workspace.readFile("data/cluster.json"));
  const openPage = await startBrowser(suite);
  const getStatusText = () => workspace.runCommand(["cluster", "status", "--endpoint", host]);

  /** @param {string} method @param {object} request */
  async function callStore(method, request) {
    const response = await fetch(`${origin}/quire.v1.StoreService/${method}`, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(request) });
    return response.json();
  }

  await suite.test("a folder with long waits and no conflicts", async (t) => {
    const folder = "acme/<img src=x onerror=alert(1)>/";
    const runTransaction = async () => {
      const { ticket } = await callStore("TakeTurn", { name: folder, hold_ms: 1000 });
      await sleep(200);
      await callStore("Commit", { turn_ticket: ticket, writes: [{ put: { key: `${folder}a` } }] });
    };
    repeatDuringTest(t, runTransaction, 11);
    const page = await openPage(t, consoleUrl);
    const folders = page.getByRole("region", { name: "Busiest folders" });
    await folders.getByRole("listitem").filter({ hasText: folder }).filter({ hasText: /wait [\d.]+ s; shorten them/ }).waitFor();
    await folders.getByRole("link", { name: folder }).waitFor();
    await page.getByRole("region", { name: "Busiest tenants" }).getByRole("row", { name: /^acme\/ .* s$/ }).waitFor();
    assert.equal(await page.locator("main img").count(), 0);
    assert.match(getStatusText(), /Notice: +transactions on acme\/.* wait \d{4} ms[^]*\nTENANT .*\nacme\/ [^]*\nFOLDER .*\nacme\/</);
  });

  await suite.test("a node that is stopped half the time", async (t) => {
    const { id, pid } = nodes[2];
    repeatDuringTest(t, async () => {
      for (const signal of ["SIGSTOP", "SIGCONT"]) {
        await sleep(50);
        process.kill(pid, signal);
      }
    });
    const page = await openPage(t, consoleUrl);
    await page.getByText("1 slow node").waitFor();
    await page.getByText(new RegExp(`node ${id} at .* is slow.* paused .* check its host`)).waitFor();
    await page.getByRole("row", { name: new RegExp(`^${id} up, slow .* ms .*% `) }).waitFor();
  });

  await suite.test("a lost majority, and then a dead node without a spare", async (t) => {
    const page = await openPage(t, consoleUrl);
    await page.getByText("Healthy").waitFor();
    /** @param {string} signal */
    const signalMajority = (signal) => nodes.slice(1).forEach(({ pid }) => process.kill(pid, signal));
    signalMajority("SIGSTOP");
    try {
      // A signal takes effect only when its process next runs.
      await waitUntil(() => nodes.slice(1).every(({ pid }) => execFileSync("ps", ["-o", "state=", "-p", String(pid)], { encoding: "utf8" }).startsWith("T")), "the nodes have stopped");
      const failedRead = callStore("Read", { gets: [{ key: "acme/a" }] });
      await page.getByText("No leader", { exact: true }).waitFor();
      await page.getByText("Start a majority of the voters").waitFor();
      assert.doesNotMatch(await page.locator("main").innerText(), /Healthy|3 of 3|\bup\b/);
      assert.equal((await failedRead).code, "unavailable");
      await page.getByRole("region", { name: "Busiest tenants" }).getByRole("row", { name: /^acme\/ 0 0.1 0.1 / }).waitFor();
    } finally {
      signalMajority("SIGCONT");
    }
    await page.getByText("Healthy").waitFor();
    process.kill(nodes[2].pid, "SIGKILL");
    await page.getByText("no other node can take its copies").waitFor();
    assert.doesNotMatch(await page.locator("main").innerText(), /repair starts|Repair/);
  });
});
