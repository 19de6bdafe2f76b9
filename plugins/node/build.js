"use strict";
// Builds the native module. npm runs this before it packs or links this folder, and a package holds the result.

const { execFileSync } = require("node:child_process");
const { copyFileSync, renameSync } = require("node:fs");

const command = "build --locked --profile plugin --package backtrail-nodejs --message-format json-render-diagnostics";
const output = execFileSync("cargo", command.split(" "), { cwd: __dirname, encoding: "utf8", stdio: ["ignore", "pipe", "inherit"] });
const messages = output.trim().split("\n").map((line) => JSON.parse(line));
const [library] = messages.findLast(({ target }) => target?.kind.includes("cdylib")).filenames;
// A running process may have the old file mapped, so that file must not be overwritten.
const draft = `${__dirname}/${process.pid}.node`;
copyFileSync(library, draft);
renameSync(draft, `${__dirname}/src/backtrail.node`);
