"use strict";
const assert = require("node:assert/strict");
const { test } = require("node:test");

/** Passes only if `check` throws the error that it is given. */
function knownIssue(name, reason, check) {
  const issue = new Error(reason);
  test(`known_issue_${name}`, (t) => assert.rejects(check(t, issue), (error) => error === issue));
}

exports.knownIssue = knownIssue;
