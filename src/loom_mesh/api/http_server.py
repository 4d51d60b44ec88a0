"""An HTTP/1.1 server with bounds on connections, request size and time. Each connection has one request."""

import asyncio
import contextlib
import logging
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass, replace
from http import HTTPStatus
from typing import NamedTuple, TypeAlias

import h11
import msgspec

from loom_mesh.network.interface import Address

logger = logging.getLogger(__name__)

MAX_CONNECTION_COUNT = 64
MAX_REQUEST_BYTES = 16_384  # For the head, and again for the body.
REQUEST_TIMEOUT_SECONDS = 10.0
HALF_CLOSE_TIMEOUT_SECONDS = 10.0  # A client that has only stopped sending looks like one that has disconnected.
WRITE_TIMEOUT_SECONDS = 30.0  # For each `WRITE_CHUNK_BYTES` of a response.
WRITE_CHUNK_BYTES = 2**18
RETRY_AFTER_SECONDS = 1
_COMMON_HEADERS = [
    ("Connection", "close"),
    ("Cache-Control", "no-store"),
    ("X-Content-Type-Options", "nosniff"),
    ("Content-Security-Policy", "default-src 'self'; img-src data:"),
]


class Request(NamedTuple):
    method: str
    target: str  # The path with its query.
    headers: Sequence[tuple[bytes, bytes]]  # With lowercase names.
    body: bytes
    client_host: str


class BodyStream(NamedTuple):
    byte_count: int
    read_buffer: Callable[[], Awaitable[bytes | memoryview | None]]  # Returns None at the end.


@dataclass(frozen=True)
class Response:
    body: bytes | BodyStream
    content_type: str = "application/octet-stream"
    status: HTTPStatus = HTTPStatus.OK
    is_temporary: bool = False  # Asks the client to repeat the request.
    file_name: str | None = None  # Under which a browser saves the body.
    headers: tuple[tuple[str, str], ...] = ()


class HttpError(Exception):
    def __init__(self, status: HTTPStatus, message: str, is_temporary: bool = False) -> None:
        super().__init__(message)
        self.status, self.is_temporary = status, is_temporary or status == HTTPStatus.TOO_MANY_REQUESTS


# Receives the path with its query, and a stack that is closed once the response has been sent.
Handler: TypeAlias = Callable[[str, contextlib.AsyncExitStack], Awaitable[Response]]
RequestHandler: TypeAlias = Callable[[Request, contextlib.AsyncExitStack], Awaitable[Response]]


def create_json_response(value: object, status: HTTPStatus = HTTPStatus.OK) -> Response:
    return Response(msgspec.json.encode(value) + b"\n", "application/json", status)


def serve_http(handle_target: Handler, address: Address) -> contextlib.AbstractAsyncContextManager[Address]:
    """Serve a read-only API."""
    return serve_requests(lambda request, resources: handle_target(request.target, resources), address, "--api")


@contextlib.asynccontextmanager
async def serve_requests(
    handle_request: RequestHandler, address: Address, address_option: str, allows_post: bool = False
) -> AsyncIterator[Address]:
    """Serve until the context exits, and yield the bound address."""
    methods = ("GET", "HEAD", "POST") if allows_post else ("GET", "HEAD")
    connections: set[asyncio.Task[None]] = set()
    is_stopped = False  # asyncio may deliver a connection that it accepted before `server.close()`.

    def accept_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if is_stopped or len(connections) >= MAX_CONNECTION_COUNT:
            writer.transport.abort()
            return
        task = asyncio.create_task(_serve_connection(handle_request, methods, reader, writer))
        connections.add(task)
        task.add_done_callback(connections.discard)
        task.add_done_callback(lambda _: writer.transport.abort())

    try:
        server = await asyncio.start_server(accept_connection, *address, limit=MAX_REQUEST_BYTES)
    except OSError as error:
        advice = f"select another address with {address_option}"
        raise OSError(f"cannot serve the HTTP API: {error.strerror}; {advice}") from None
    try:
        yield server.sockets[0].getsockname()[:2]
    finally:
        is_stopped = True
        server.close()
        for task in connections:
            task.cancel()
        await asyncio.gather(*connections, return_exceptions=True)


async def _serve_connection(
    handle_request: RequestHandler, methods: Sequence[str], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    connection = h11.Connection(h11.SERVER, max_incomplete_event_size=MAX_REQUEST_BYTES)
    has_body = True
    async with contextlib.AsyncExitStack() as resources:
        try:
            request = await _read_request(connection, methods, reader, writer)
            has_body = request.method != "HEAD"
            async with _cancel_on_disconnect(reader):
                response = await handle_request(request, resources)
        except HttpError as error:
            headers = (("Allow", ", ".join(methods)),) if error.status == HTTPStatus.METHOD_NOT_ALLOWED else ()
            response = create_json_response({"error": str(error)}, error.status)
            response = replace(response, is_temporary=error.is_temporary, headers=headers)
        except Exception:  # A failed request must not stop the node.
            logger.exception("an HTTP request failed")
            response = create_json_response({"error": "see the node's log"}, HTTPStatus.INTERNAL_SERVER_ERROR)
        with contextlib.suppress(OSError, h11.LocalProtocolError):  # The client is gone or has stopped reading.
            await _write_response(connection, writer, response, has_body)


@contextlib.asynccontextmanager
async def _cancel_on_disconnect(reader: asyncio.StreamReader) -> AsyncIterator[None]:
    """Cancel the current task after `reader` has ended, because a handler may otherwise apply thousands of deltas."""
    connection_task = asyncio.current_task()

    async def wait_for_disconnect() -> None:
        with contextlib.suppress(OSError, EOFError):
            await reader.readexactly(MAX_REQUEST_BYTES)  # A client that keeps sending is treated as disconnected.
        await asyncio.sleep(HALF_CLOSE_TIMEOUT_SECONDS)
        if connection_task:
            connection_task.cancel()

    disconnect_task = asyncio.create_task(wait_for_disconnect())
    try:
        yield
    finally:
        disconnect_task.cancel()


async def _read_request(
    connection: h11.Connection, methods: Sequence[str], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> Request:
    async def read_event() -> object:
        while (event := connection.next_event()) is h11.NEED_DATA:
            connection.receive_data(await reader.read(MAX_REQUEST_BYTES))
        return event

    body = bytearray()
    try:
        async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
            head = await read_event()
            if not isinstance(head, h11.Request) or (method := head.method.decode()) not in methods:
                cause = "the method is unsupported" if "POST" in methods else "the API is read-only"
                raise HttpError(HTTPStatus.METHOD_NOT_ALLOWED, f"{cause}; use {' or '.join(methods)}")
            if method == "POST" and connection.they_are_waiting_for_100_continue:
                writer.write(connection.send(h11.InformationalResponse(status_code=100, reason="Continue", headers=[])))
            while method == "POST" and isinstance(event := await read_event(), h11.Data):
                body += event.data
                if len(body) > MAX_REQUEST_BYTES:
                    raise HttpError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"the body exceeds {MAX_REQUEST_BYTES} bytes")
    except h11.RemoteProtocolError as error:
        raise HttpError(HTTPStatus(error.error_status_hint), "the request is malformed or too large") from None
    except OSError:
        raise HttpError(HTTPStatus.REQUEST_TIMEOUT, f"no request within {REQUEST_TIMEOUT_SECONDS} seconds") from None
    client_host = (writer.get_extra_info("peername") or ("0.0.0.0",))[0]  # None if the client reset the connection.
    target = re.sub(r"(?i)\Ahttps?://[^/?]*/?", "/", head.target.decode("ascii"))  # A proxy may send the absolute form.
    return Request(method, target, head.headers, bytes(body), client_host)


async def _write_response(
    connection: h11.Connection, writer: asyncio.StreamWriter, response: Response, has_body: bool
) -> None:
    body = response.body
    byte_count = len(body) if isinstance(body, bytes) else body.byte_count
    headers = [("Content-Type", response.content_type), ("Content-Length", str(byte_count)), *_COMMON_HEADERS]
    if response.file_name:
        headers.append(("Content-Disposition", f'attachment; filename="{response.file_name}"'))
    headers += response.headers
    if response.is_temporary:
        headers.append(("Retry-After", str(RETRY_AFTER_SECONDS)))
    head = h11.Response(status_code=response.status.value, reason=response.status.phrase, headers=headers)
    writer.transport.set_write_buffer_limits(0)  # `drain` then waits until the kernel has every byte.
    await _write_buffer(writer, connection.send(head))
    if not has_body:
        return
    if isinstance(body, bytes):
        await _write_buffer(writer, body)
        return
    while (buffer := await body.read_buffer()) is not None:
        await _write_buffer(writer, buffer)


async def _write_buffer(writer: asyncio.StreamWriter, buffer: bytes | memoryview) -> None:
    view = memoryview(buffer).cast("B")
    for start in range(0, len(view), WRITE_CHUNK_BYTES):
        writer.write(view[start : start + WRITE_CHUNK_BYTES])
        async with asyncio.timeout(WRITE_TIMEOUT_SECONDS):
            await writer.drain()
        await asyncio.sleep(0)  # With a fast client, `drain` never yields to the node's protocol timers.
