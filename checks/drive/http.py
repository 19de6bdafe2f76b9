"""A small HTTP/1.1 client for asyncio, which times each exchange and never repeats one."""

import asyncio
import time
from typing import NamedTuple
from urllib.parse import urlsplit

_MOST_IDLE = 16


class Answer(NamedTuple):
    sent: float
    received: float
    status: int  # 0 if no whole answer came
    body: bytes


class Endpoint:
    def __init__(self, url: str, timeout: float) -> None:
        self._address, self._timeout = urlsplit(url), timeout
        self._idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        self._slots = asyncio.Semaphore(128)

    async def ask(self, path: str, body: bytes | None = None, media: str = "application/json") -> Answer:
        head = f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\nHost: {self._address.netloc}\r\n"
        if body is not None:
            head += f"Content-Type: {media}\r\nContent-Length: {len(body)}\r\n"
        sent, writer = time.time(), None
        try:
            async with asyncio.timeout(self._timeout), self._slots:
                reader, writer = await self._connection()
                sent = time.time()
                writer.write(f"{head}\r\n".encode() + (body or b""))
                status, content = await _read_answer(reader)
                self._idle.append((reader, writer))
                if len(self._idle) > _MOST_IDLE:
                    self._idle.pop(0)[1].close()
                return Answer(sent, time.time(), status, content)
        except (OSError, EOFError):
            if writer:
                writer.close()
            return Answer(sent, time.time(), 0, b"")

    async def _connection(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        while self._idle:
            reader, writer = self._idle.pop()
            if not reader.at_eof():
                return reader, writer
            writer.close()
        return await asyncio.open_connection(self._address.hostname, self._address.port)


async def _read_answer(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).lower().split(b"\r\n")
    headers = dict(line.partition(b": ")[::2] for line in lines)
    status = int(first.split()[1])
    if headers.get(b"transfer-encoding") != b"chunked":
        return status, await reader.readexactly(int(headers.get(b"content-length", 0)))
    chunks: list[bytes] = []
    while not chunks or chunks[-1]:
        size = int(await reader.readuntil(b"\r\n"), 16)
        chunks.append((await reader.readexactly(size + 2))[:-2])
    return status, b"".join(chunks)
