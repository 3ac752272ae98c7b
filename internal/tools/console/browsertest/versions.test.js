import assert from "node:assert/strict";
import test from "node:test";
import { downloadFile, startBrowser, testOptions, waitUntil, Workspace } from "./fixture.js";

test("the console opens and downloads the version that it names", testOptions, async (suite) => {
  const workspace = new Workspace(suite);
  const getOutput = workspace.startCommand(["dev", "--nodes", "1", "--dir", "data", "--port", "0"]);
  await waitUntil(() => getOutput().includes("accepts commits"), "the cluster has started");
  const consoleUrl = getOutput().match(/Console: (\S+)/)?.[1] ?? assert.fail(`no URL in ${getOutput()}`);
  const openPage = await startBrowser(suite);

  /** @param {string[]} commandArguments @param {string} [input] */
  const runClient = (commandArguments, input) => JSON.parse(workspace.runCommand([...commandArguments, "--json", "--endpoint", new URL(consoleUrl).host], input));
  /** Returns the version. @param {string} key @param {string} text */
  const putObject = (key, text) => String(runClient(["put", key, "-"], text).version);

  /** Stores the body "first" under key, and returns a page with its search hit. @param {import("node:test").TestContext} t @param {string} key */
  async function openSearchPage(t, key) {
    const response = await fetch(new URL(`/v1/objects/${key}`, consoleUrl), { method: "PUT", body: "first" });
    runClient(["search", "prefix", key, "--min-version", (await response.json()).version]);
    const page = await openPage(t, `${consoleUrl}#search?kind=prefix&query=${key}`);
    await page.getByRole("link", { name: key }).waitFor();
    return page;
  }

  for (const [kind, token] of Object.entries({ anonymous: "", authenticated: runClient(["token", "create"]).secret })) {
    await suite.test(`an ${kind} download after an overwrite and after a move`, async (t) => {
      const name = `${kind}.txt`;
      putObject(name, "first");
      const page = await openPage(t, `${consoleUrl}#objects?key=${name}`);
      await page.evaluate((secret) => sessionStorage.setItem("quire-token", secret), token);
      assert.equal(await page.locator("pre").textContent(), "first");
      putObject(name, "second");
      assert.deepEqual(await downloadFile(page), { name, text: "first" });
      runClient(["mv", name, `moved/${name}`]);
      assert.deepEqual(await downloadFile(page), { name, text: "first" });
    });
  }

  await suite.test("a listing entry after an overwrite", async (t) => {
    putObject("listed/note", "first");
    const page = await openPage(t, `${consoleUrl}#objects?prefix=listed/`);
    await page.getByRole("link", { name: "note" }).waitFor();
    putObject("listed/note", "second");
    await page.getByRole("link", { name: "note" }).click();
    assert.equal(await page.locator("pre").textContent(), "first");
    await page.getByRole("button", { name: "Show the latest version" }).click();
    await page.locator("pre").getByText("second").waitFor();
  });

  await suite.test("a search hit after a delete", async (t) => {
    const page = await openSearchPage(t, "deleted/note");
    runClient(["rm", "deleted/note"]);
    await page.getByRole("link", { name: "deleted/note" }).click();
    await page.getByText("has since been overwritten, moved or deleted").or(page.getByRole("alert")).waitFor();
    assert.deepEqual(await page.locator("pre").allTextContents(), ["first"]);
  });

  await suite.test("a search hit whose key ends with a slash", async (t) => {
    const page = await openSearchPage(t, "marker/");
    const link = page.getByRole("link", { name: "marker/" });
    assert.match((await link.getAttribute("href")) ?? "", /key=marker/);
    await link.click();
    assert.equal(await page.locator("pre").textContent(), "first");
  });

  await suite.test("the suggestion of an empty search keeps its filters", async (t) => {
    putObject("suggested/short.log", "1");
    runClient(["search", "prefix", "suggested/", "--min-version", putObject("suggested/long.log", "12345")]);
    const page = await openPage(t, `${consoleUrl}#search?kind=path&query=*.log&min_size=2`);
    await page.getByRole("link", { name: "**/*.log" }).click();
    await page.getByRole("link", { name: "suggested/long.log" }).waitFor();
    assert.equal(await page.locator(".hits li").count(), 1);
  });

  await suite.test("a snapshot that has left the read window", async (t) => {
    const unchangedPage = await openSearchPage(t, "unchanged");
    const searchPage = await openSearchPage(t, "overwritten");
    const objectPage = await openPage(t, `${consoleUrl}#objects?key=overwritten`);
    assert.equal(await objectPage.locator("pre").textContent(), "first");
    const version = putObject("overwritten", "second");
    putObject("overwritten", "third");
    runClient(["cluster", "configure", "--conflict-window", "1s", "--read-window", "1s"]);
    const expiredUrl = new URL(`/v1/objects/overwritten?snapshot=${version}`, consoleUrl);
    await waitUntil(async () => (await fetch(expiredUrl, { method: "HEAD" })).status === 410, `snapshot ${version} has expired`);

    await unchangedPage.getByRole("link", { name: "unchanged" }).click();
    assert.equal((await downloadFile(unchangedPage)).text, "first");
    await searchPage.getByRole("link", { name: "overwritten" }).click();
    assert.match((await searchPage.getByRole("alert").or(searchPage.locator("pre")).textContent()) ?? "", /is no longer readable/);
    await objectPage.getByRole("button", { name: "Download" }).click();
    await objectPage.getByRole("alert").getByText("is no longer readable").waitFor();
    await objectPage.getByRole("button", { name: "Show the latest version" }).click();
    await objectPage.locator("pre").getByText("third").waitFor();
  });
});
