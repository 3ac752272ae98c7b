import assert from "node:assert/strict";
import test from "node:test";
import { downloadFile, startBrowser, testOptions, waitUntil, Workspace } from "./fixture.js";

/** @param {import("playwright-core").Locator} item */
async function restoreItem(item) {
  await item.getByRole("button", { name: "Restore" }).click();
  await item.getByRole("button", { name: "Confirm" }).click();
}

test("the console shows and restores retained history", testOptions, async (suite) => {
  const workspace = new Workspace(suite);
  const getOutput = workspace.startCommand(["dev", "--nodes", "1", "--dir", "data", "--port", "0"]);
  await waitUntil(() => getOutput().includes("accepts commits"), "the cluster has started");
  const consoleUrl = getOutput().match(/Console: (\S+)/)?.[1] ?? assert.fail(`no URL in ${getOutput()}`);
  const openPage = await startBrowser(suite);

  /** @param {string[]} commandArguments @param {string} [input] */
  const runClient = (commandArguments, input) => workspace.runCommand([...commandArguments, "--endpoint", new URL(consoleUrl).host], input);
  /** @param {string} key @param {string} text */
  const createPut = (key, text) => ({ put: { key, body: Buffer.from(text).toString("base64") } });
  /** @param {object[]} writes */
  async function commitWrites(...writes) {
    const response = await fetch(new URL("/quire.v1.StoreService/Commit", consoleUrl), { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ writes }) });
    assert.equal((await response.json()).outcome?.committed, true);
  }
  const markupKey = "acme/<img src=x onerror=alert(1)> & `a`?#%.txt";
  await commitWrites(createPut(markupKey, "before the retention"));
  runClient(["retention", "set", "acme/", "30d"]);

  await suite.test("opens and restores a version from before a move and before the retention", async (t) => {
    await commitWrites({ move: { from: markupKey, to: "acme/report" } });
    for (let index = 0; index < 22; index++) await commitWrites(createPut("acme/report", `draft ${index}`));
    const page = await openPage(t, `${consoleUrl}#objects?prefix=acme/&key=acme/report`);
    const items = page.getByRole("region", { name: "Versions" }).getByRole("listitem");
    await page.getByRole("button", { name: "Show older versions" }).click();
    const oldestItem = items.filter({ hasText: `As ${markupKey}` });
    await oldestItem.getByRole("link").click();
    await page.locator("pre").getByText("before the retention").waitFor();
    assert.equal(await items.count(), 24);
    assert.equal(await page.locator("main img").count(), 0);
    await page.reload();
    assert.equal((await downloadFile(page)).text, "before the retention");
    await page.getByRole("button", { name: "Show older versions" }).click();
    await restoreItem(oldestItem);
    await items.filter({ hasText: "current" }).filter({ hasText: "20 B" }).waitFor();
    assert.equal(runClient(["get", "acme/report"]), "before the retention");
  });

  await suite.test("pages through deleted objects, and restores one", async (t) => {
    const keys = Array.from({ length: 130 }, (_, index) => `acme/deleted/sub/größe-${100 + index}`);
    await commitWrites(...[...keys, "acme/deleted/recreated", "acme/deleted/purged"].map((key) => createPut(key, key)));
    await commitWrites(...[...keys, "acme/deleted/recreated", "acme/deleted/purged", "acme/deleted/absent"].map((key) => ({ delete: { key } })));
    await commitWrites(createPut("acme/deleted/recreated", ""));
    runClient(["purge", "acme/deleted/purged", "--allow-partial-name", "--yes"]);
    const page = await openPage(t, `${consoleUrl}#objects?prefix=acme/deleted/`);
    await page.getByRole("link", { name: "Deleted", exact: true }).click();
    const links = page.locator(".pager .history a");
    await links.first().waitFor();
    const firstNames = await links.allTextContents();
    await page.getByRole("button", { name: "Next" }).click();
    await page.getByRole("link", { name: "größe-229" }).click();
    assert.deepEqual([...firstNames, ...(await links.allTextContents())].map((name) => `acme/deleted/${name}`), keys);
    assert.equal(await page.locator("pre").textContent(), keys[129]);
    await restoreItem(page.locator(".pager li").last());
    await page.getByText("Restored", { exact: true }).waitFor();
    await page.getByText("current", { exact: true }).waitFor();
    assert.equal(runClient(["get", keys[129]]), keys[129]);
  });

  await suite.test("a restore does not overwrite a write that the page has not shown", async (t) => {
    await commitWrites(createPut("acme/race/a", "old"));
    await commitWrites({ delete: { key: "acme/race/a" } });
    const page = await openPage(t, `${consoleUrl}#objects?prefix=acme/race/&show=deleted`);
    await page.getByRole("button", { name: "Restore" }).waitFor();
    await commitWrites(createPut("acme/race/a", "new"));
    await restoreItem(page.getByRole("listitem"));
    await page.getByRole("alert").getByText("has changed since").waitFor();
    assert.equal(runClient(["get", "acme/race/a"]), "new");

    await commitWrites({ delete: { key: "acme/race/a" } });
    await restoreItem(page.getByRole("listitem"));
    await page.getByRole("alert").getByText("has changed since").waitFor();
    assert.throws(() => runClient(["get", "acme/race/a"]));
  });

  await suite.test("a restore whose request is sent twice reports its commit", async (t) => {
    await commitWrites(createPut("acme/resend/a", "old"));
    await commitWrites({ delete: { key: "acme/resend/a" } });
    const page = await openPage(t, `${consoleUrl}#objects?prefix=acme/resend/&show=deleted`);
    await page.route("**/Commit", async (route) => {
      await route.fetch();
      await route.continue();
    });
    await restoreItem(page.getByRole("listitem"));
    await page.getByText("Restored", { exact: true }).waitFor();
    assert.equal(runClient(["get", "acme/resend/a"]), "old");
  });

  await suite.test("warns before a restore if the retention was removed after the page or the question was shown", async (t) => {
    runClient(["retention", "set", "other/", "30d"]);
    await commitWrites(createPut("other/a", "old"));
    await commitWrites(createPut("other/a", "current"));
    const page = await openPage(t, `${consoleUrl}#objects?prefix=other/&key=other/a`);
    const item = page.getByRole("region", { name: "Versions" }).getByRole("listitem").filter({ hasText: "3 B" });
    await item.getByRole("button", { name: "Restore" }).click();
    await item.getByText("Replace the current version?").waitFor();
    const headers = { "Content-Type": "application/json" };
    const removal = await fetch(new URL("/quire.v1.HistoryService/SetRetention", consoleUrl), { method: "POST", headers, body: JSON.stringify({ prefix: "other/", allow_erasure: true }) });
    assert.equal(removal.status, 200);
    await item.getByRole("button", { name: "Confirm" }).click();
    await item.getByText("the current version will be lost").waitFor();
    await item.getByRole("button", { name: "Cancel" }).click();
    await item.getByRole("button", { name: "Restore" }).click();
    await item.getByText("the current version will be lost").waitFor();
    assert.equal(runClient(["get", "other/a"]), "current");
    await item.getByRole("button", { name: "Confirm" }).click();
    await waitUntil(() => runClient(["get", "other/a"]) === "old", "the confirmed restore has committed");
  });

  await suite.test("shows each version once after a retry, the restored object in the listing, and a key in its own case", async (t) => {
    for (const text of ["old", "current"]) await commitWrites(createPut("acme/rows/z", text));
    const page = await openPage(t, `${consoleUrl}#objects?prefix=acme/rows/`);
    await page.route("**/ListRetentions", (route) => route.abort(), { times: 1 });
    await page.getByRole("link", { name: "z", exact: true }).click();
    await page.getByRole("button", { name: "Retry" }).click();
    const items = page.getByRole("region", { name: "Versions" }).getByRole("listitem");
    await page.getByRole("region", { name: "Versions" }).getByText("Loading…").waitFor({ state: "detached" });
    assert.equal(await items.count(), 2);
    const version = (await items.last().getByRole("link").innerText()).replace("Version ", "");
    assert.equal(runClient(["get", "acme/rows/z", "--at", version]), "old");
    await restoreItem(items.last());
    await page.locator(".pager").getByRole("cell", { name: "3 B" }).waitFor();

    await items.filter({ hasText: "current" }).filter({ hasText: "3 B" }).waitFor();
    await commitWrites(createPut("acme/rows/z", "newer"));
    await restoreItem(items.last());
    const message = page.getByRole("alert").getByText("has changed since");
    assert.equal(await message.evaluate((element) => getComputedStyle(element, "::first-letter").textTransform), "none");
  });

  await suite.test("lists no bucket marker as deleted", async (t) => {
    runClient(["retention", "set", "bucket/", "30d"]);
    await commitWrites({ put: { key: "bucket/", content_type: "application/x-quire-s3-bucket" } }, createPut("bucket/file", "body"));
    await commitWrites({ delete: { key: "bucket/" } }, { delete: { key: "bucket/file" } });
    const page = await openPage(t, `${consoleUrl}#objects?prefix=bucket/&show=deleted`);
    const links = page.locator(".pager .history a");
    await links.first().waitFor();
    assert.deepEqual(await links.allTextContents(), ["file"]);
  });

  await suite.test("lists no bucket marker whose last object follows a page of deletes", async (t) => {
    runClient(["retention", "set", "paged/", "30d"]);
    await commitWrites({ put: { key: "paged/", content_type: "application/x-quire-s3-bucket" } }, createPut("paged/file", "body"));
    await commitWrites({ delete: { key: "paged/" } }, { delete: { key: "paged/file" } });
    const page = await openPage(t, `${consoleUrl}#objects?prefix=paged/`);
    // A page may end before its limit, as it does after 2,048 erased writes.
    await page.route("**/ListVersions", (route) => route.continue({ postData: JSON.stringify({ ...route.request().postDataJSON(), limit: 1 }) }));
    await page.getByRole("link", { name: "Deleted", exact: true }).click();
    const links = page.locator(".pager .history a");
    await links.first().waitFor();
    assert.deepEqual(await links.allTextContents(), ["file"]);
  });

  await suite.test("a read-only token cannot restore", async (t) => {
    await commitWrites(createPut("acme/locked/a", "old"));
    await commitWrites({ delete: { key: "acme/locked/a" } });
    const { secret } = JSON.parse(runClient(["token", "create", "--read-only", "--prefix", "acme/locked/", "--json"]));
    const page = await openPage(t, `${consoleUrl}#objects?prefix=acme/locked/&show=deleted`);
    await page.evaluate((token) => sessionStorage.setItem("quire-token", token), secret);
    await restoreItem(page.getByRole("listitem"));
    await page.getByRole("alert").getByText("permission denied").waitFor();
    await page.goto(`${consoleUrl}#objects?prefix=acme/&show=deleted`);
    await page.getByRole("alert").getByText("outside the token's prefix").waitFor();
  });

  await suite.test("opens and restores versions in a cluster that was restored from a backup", async (t) => {
    for (const text of ["first", "second"]) await commitWrites(createPut("acme/backed-up", text));
    runClient(["backup", "backup"]);
    const getRestoredOutput = workspace.startCommand(["dev", "--nodes", "1", "--dir", "restored", "--port", "0"]);
    await waitUntil(() => getRestoredOutput().includes("accepts commits"), "the second cluster has started");
    const restoredUrl = getRestoredOutput().match(/Console: (\S+)/)?.[1] ?? assert.fail(`no URL in ${getRestoredOutput()}`);
    workspace.runCommand(["restore", "backup", "--endpoint", new URL(restoredUrl).host]);
    const page = await openPage(t, `${restoredUrl}#objects?prefix=acme/&key=acme/backed-up`);
    const items = page.getByRole("region", { name: "Versions" }).getByRole("listitem");
    await restoreItem(items.filter({ hasText: "5 B" }));
    await items.filter({ hasText: "current" }).filter({ hasText: "5 B" }).or(page.getByRole("alert")).waitFor();
    assert.equal(await items.count(), 3);
    await items.filter({ hasText: "6 B" }).getByRole("link").click();
    await page.locator("pre").getByText("second").waitFor();
  });

  await suite.test("names the command that sets a missing retention", async (t) => {
    const page = await openPage(t, `${consoleUrl}#objects?prefix=other/&show=deleted`);
    assert.equal(await page.locator(".notice code").textContent(), "quire retention set PREFIX 30d");
  });
});
