// The Express service that the shop calls.
const express = require("express");

const app = express();
app.use(express.json());
app.get("/rates/:id", (request, response) => {
  if (request.params.id.startsWith("0")) throw new RangeError(`no rate for ${request.params.id}`);
  response.json({ cents: 100 });
});
app.listen(Number(process.argv[2]), "127.0.0.1");
