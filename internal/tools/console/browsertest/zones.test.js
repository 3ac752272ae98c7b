import assert from "node:assert/strict";
import test from "node:test";
import { findFreeAddress, startBrowser, testOptions, waitUntil, Workspace } from "./fixture.js";

test("the console shows twelve nodes by zone, and the failure of a zone", testOptions, async (t) => {
  const workspace = new Workspace(t);
  /** @type {Set<string>} */
  const addresses = new Set();
  while (addresses.size < 12) addresses.add(await findFreeAddress());
  const endpoint = [...addresses].join();
  const servers = [...addresses].map((address, index) =>
    workspace.startCommand(["server", "--data-dir", `node${index}`, "--listen", address, "--join", endpoint, "--host", `host${index}`, "--zone", `zone-${index % 3}`, "--memory-mib", "512"]));
  workspace.runCommand(["cluster", "init", "--endpoint", endpoint, "--fault-tolerance", "2", "--timeout", "1m"]);
  const page = await (await startBrowser(t))(t, `http://${[...addresses][0]}/console/`);
  const rows = page.getByRole("region", { name: "Nodes" }).locator("tbody tr");
  /** @param {number[]} upCounts */
  const waitForZones = (upCounts) => waitUntil(
    async () => (await page.locator(".zone-name").allTextContents()).join() === upCounts.map((count, index) => `zone-${index}${count} of 4 up`).join(),
    `the zones have ${upCounts} nodes up`);

  await waitForZones([4, 4, 4]);
  await page.getByText("10 of 12 nodes").waitFor();
  await page.getByLabel("Filter nodes").fill("zone-1");
  assert.equal(await rows.count(), 4);
  await page.getByLabel("Filter nodes").fill("");
  await page.getByRole("button", { name: /^Node 12 at / }).click();
  assert.deepEqual(await rows.locator("td:first-child").allTextContents(), ["12"]);
  await page.getByRole("button", { name: /^Node 12 at / }).click();

  servers.filter((_, index) => index % 3 === 2).forEach((server) => server.killProcess());
  await waitForZones([4, 4, 0]);
  assert.deepEqual((await rows.locator(".badge").allTextContents()).slice(0, 4), Array(4).fill("down"));
  await page.setViewportSize({ width: 360, height: 800 });
  await waitUntil(() => page.evaluate(() => document.documentElement.scrollWidth <= 360), "the page fits a width of 360 pixels");
});
