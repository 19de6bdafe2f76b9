// A hop that knows nothing of Backtrail. `/a/b` calls `a` with `/b`; the last hop fails, and echoes its headers.
const server = require("node:http").createServer(async (request, response) => {
  if (request.url === "/") return response.writeHead(500).end(JSON.stringify(request.headers));
  const answer = await fetch(`http:/${request.url}`);
  response.writeHead(answer.status).end(await answer.text());
});
server.listen(0, "127.0.0.1", () => console.log(`listening 127.0.0.1:${server.address().port}`));
