"use strict";
module.exports = require("./backtrail.node");
