import assert from "node:assert/strict";
import test from "node:test";
import { startBrowser, testOptions, waitUntil, Workspace } from "./fixture.js";

test("the console shows nothing stale or unknown as current", testOptions, async (suite) => {
  const workspace = new Workspace(suite);
  const getOutput = workspace.startCommand(["dev", "--nodes", "1", "--dir", "data", "--port", "0"]);
  await waitUntil(() => getOutput().includes("accepts commits"), "the cluster has started");
  const consoleUrl = getOutput().match(/Console: (\S+)/)?.[1] ?? assert.fail(`no URL in ${getOutput()}`);
  const openPage = await startBrowser(suite);

  /** @param {string[]} commandArguments @param {string} [input] */
  const runClient = (commandArguments, input) => JSON.parse(workspace.runCommand([...commandArguments, "--json", "--endpoint", new URL(consoleUrl).host], input));

  /** Returns once the objects are indexed. @param {string} prefix @param {number} objectCount */
  function putObjects(prefix, objectCount) {
    const writes = Array.from({ length: objectCount }, (_, index) => ({ op: "put", key: `${prefix}${index}`, text: "body" }));
    runClient(["search", "prefix", prefix, "--min-version", String(runClient(["txn"], JSON.stringify({ writes })).version)]);
  }

  await suite.test("a node that stops answering", async (t) => {
    const page = await openPage(t, "about:blank");
    await page.clock.install();
    await page.goto(consoleUrl);
    await page.getByText("Healthy").waitFor();
    await new Promise((resolve) => void page.route("**/GetClusterStatus", resolve));
    await page.clock.runFor(3000);
    assert.equal(await page.locator(".health").textContent(), "Unknown");
  });

  for (const state of ["unreachable", "loading", "out_of_memory"]) {
    await suite.test(`a partition in state ${state}`, async (t) => {
      const page = await openPage(t, "about:blank");
      await page.route("**/GetIndexStatus", (route) => route.fulfill({ json: { version: "2", partitions: [{ id: "1", state, builder: "1" }] } }));
      await page.goto(`${consoleUrl}#indexes`);
      await page.getByText(state, { exact: true }).waitFor();
      assert.deepEqual((await page.locator("td").allTextContents()).slice(4), Array(6).fill("–"));
    });
  }

  await suite.test("the index partitions without a quorum", async (t) => {
    const page = await openPage(t, `${consoleUrl}#indexes`);
    await page.locator("table").waitFor();
    await page.route("**/GetClusterStatus", (route) => route.fulfill({ status: 503, json: { code: "unavailable", message: "no leader" } }));
    await page.getByText("no leader").waitFor();
    await page.waitForResponse("**/GetIndexStatus");
    await page.waitForRequest("**/GetIndexStatus");
    assert.equal(await page.locator("table").count(), 0);
    await page.unroute("**/GetClusterStatus");
    await page.locator("table").waitFor();
  });

  await suite.test("the end of a listing whose last page is full", async (t) => {
    putObjects("full/", 100);
    const page = await openPage(t, "about:blank");
    // A server may return a cursor although no key follows.
    await page.route("**/Read", async (route) => {
      const json = await (await route.fetch()).json();
      if (json.lists[0].entries) json.lists[0].next_start = btoa("full/z");
      await route.fulfill({ json });
    });
    await page.goto(`${consoleUrl}#objects?prefix=full/`);
    await page.getByRole("button", { name: "Next" }).click();
    assert.equal(await page.getByText(/^No /).textContent(), "No further objects");
  });

  await suite.test("the first page of a search after Previous", async (t) => {
    putObjects("paged/", 30);
    const page = await openPage(t, `${consoleUrl}#search?kind=prefix&query=paged/`);
    const expectedSummary = await page.locator(".summary").textContent();
    await page.getByRole("button", { name: "Next" }).click();
    putObjects("paged/new", 1);
    await page.getByRole("button", { name: "Previous" }).click();
    await page.getByText("Page 1").waitFor();
    assert.equal(await page.locator(".summary").textContent(), expectedSummary);
  });
});
