import assert from "node:assert/strict";
import test from "node:test";
import { startBrowser, testOptions, waitUntil, Workspace } from "./fixture.js";

test("the console lists tenants by size, with their quotas", testOptions, async (t) => {
  const workspace = new Workspace(t);
  const getOutput = workspace.startCommand(["dev", "--nodes", "1", "--dir", "data", "--port", "0"]);
  await waitUntil(() => getOutput().includes("accepts commits"), "the cluster has started");
  const consoleUrl = getOutput().match(/Console: (\S+)/)?.[1] ?? assert.fail(`no URL in ${getOutput()}`);
  const endpoint = ["--endpoint", new URL(consoleUrl).host];
  workspace.runCommand(["put", "<b>small/a", "-", ...endpoint], "1");
  workspace.runCommand(["put", "large/inbox/a", "-", ...endpoint], "12345");
  workspace.runCommand(["quota", "set", "large", "--bytes", "10", ...endpoint]);

  const page = await (await startBrowser(t))(t, `${consoleUrl}#tenants`);
  await page.getByText("50% of 10 B").waitFor();
  assert.deepEqual(await page.locator("tbody a").allTextContents(), ["large/", "<b>small/"]);
  await page.getByRole("link", { name: "large/" }).click();
  await page.getByRole("link", { name: "large/inbox/" }).waitFor();
});
