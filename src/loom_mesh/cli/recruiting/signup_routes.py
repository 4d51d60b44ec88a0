"""The public routes of the sign-up page. None approves a request: only a command on the server's machine can."""

import contextlib
import functools
import ipaddress
import re
import secrets
from http import HTTPStatus
from urllib.parse import parse_qsl

from loom_mesh.api.http_server import Request, Response
from loom_mesh.cli.formatting import print_warning
from loom_mesh.cli.recruiting.invitation_file import normalize_label
from loom_mesh.cli.recruiting.signup_pages import (
    INVITATION_DOWNLOAD_NAME,
    MAX_FIELD_LENGTHS,
    STYLE_SHEET,
    render_error_page,
    render_form,
    render_request,
)
from loom_mesh.cli.recruiting.signup_store import TOKEN_BYTES, RateLimitError, RateLimits, SignupStore

IPV6_CLIENT_PREFIX_LENGTH = 56  # A household's usual allocation.
COOKIE_NAME = "loom_signup"  # Its secret makes a double click or a resubmitted form one request.
_COOKIE = re.compile(rf"(?:^|;\s*){COOKIE_NAME}=([0-9a-f]{{{2 * TOKEN_BYTES}}})(?:;|$)")
_HOST_WITH_PORT = re.compile(r"\[(.+)\](?::\d+)?|([\d.]+):\d+")
_PAGE_HEADERS = (
    ("Referrer-Policy", "no-referrer"),  # The URL holds the token.
    ("Content-Security-Policy", "script-src 'none'; form-action 'self'; frame-ancestors 'none'; base-uri 'none'"),
)


def route_request(store: SignupStore, limits: RateLimits, request: Request) -> Response:
    """It blocks on the disk."""
    path, _, query = request.target.partition("?")
    token = dict(parse_qsl(query, keep_blank_values=True)).get("token")
    if path == "/style.css":
        return Response(STYLE_SHEET.encode(), "text/css")
    if path == "/" and token is None:
        if request.method == "POST":
            return _submit_form(store, limits, request)
        cookie = (
            f"{COOKIE_NAME}={_read_browser_secret(request) or secrets.token_hex(TOKEN_BYTES)}; HttpOnly; SameSite=Lax"
        )
        return _create_page(render_form(store.read_pool(), {}), headers=(("Set-Cookie", cookie),))
    if token and (found := store.find_request(token)):
        signup_request, line = found
        if path == "/" and request.method == "POST":  # A link preview or a prefetch sends only GET.
            store.collect_line(token)
            return _create_redirect(token)
        if line:
            with contextlib.suppress(OSError):  # On a full disk, the line is kept longer.
                store.record_display(signup_request.number)
        if path == f"/{INVITATION_DOWNLOAD_NAME}" and line:
            return Response(f"{line}\n".encode(), "text/plain", file_name=INVITATION_DOWNLOAD_NAME)
        if path in ("/", f"/{INVITATION_DOWNLOAD_NAME}"):
            status = HTTPStatus.OK if path == "/" else HTTPStatus.NOT_FOUND
            return _create_page(render_request(store.read_pool(), signup_request, line, token), status)
    error = "no page or request has this URL; check that you copied all of it"
    return _create_page(render_error_page(store.read_pool(), error), HTTPStatus.NOT_FOUND)


def identify_client(request: Request) -> str:
    """Return the rate limit's key. A proxy on this machine appends its client's address to X-Forwarded-For."""
    address = _parse_host(request.client_host)
    forwarded = [value for name, value in request.headers if name == b"x-forwarded-for"]
    if address.is_loopback and forwarded:
        try:
            host = forwarded[-1].decode().rpartition(",")[2].strip()
            address = _parse_host((match[1] or match[2]) if (match := _HOST_WITH_PORT.fullmatch(host)) else host)
        except ValueError:
            _warn_of_invalid_proxy_header()
            return str(address)
    if address.version == 6:
        return str(ipaddress.IPv6Network((int(address), IPV6_CLIENT_PREFIX_LENGTH), strict=False))
    return str(address)


@functools.cache
def _warn_of_invalid_proxy_header() -> None:
    print_warning(
        "the proxy's X-Forwarded-For does not end with an IP address, so such clients share one --client-rate"
    )


def _read_browser_secret(request: Request) -> str:
    match = _COOKIE.search("; ".join(value.decode("latin-1") for name, value in request.headers if name == b"cookie"))
    return match[1] if match else ""


def _parse_host(text: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    address = ipaddress.ip_address(text)
    return (address.version == 6 and address.ipv4_mapped) or address


def _submit_form(store: SignupStore, limits: RateLimits, request: Request) -> Response:
    """After an error, the form still holds what was entered."""
    fields = {name: " ".join(value.split()) for name, value in parse_qsl(request.body.decode(errors="replace"))}
    try:
        for name, max_length in MAX_FIELD_LENGTHS.items():
            min_length, length = int(name != "message"), len(fields.get(name, ""))
            if not min_length <= length <= max_length:
                raise ValueError(f"the {name} has {length} characters, expected {min_length} to {max_length}")
        label = normalize_label(f"{fields['name']} <{fields['contact']}>")
        message, client = fields.get("message", ""), identify_client(request)
        return _create_redirect(store.create_request(label, message, client, limits, _read_browser_secret(request)))
    except ValueError as error:
        return _create_page(render_form(store.read_pool(), fields, str(error)), HTTPStatus.BAD_REQUEST)
    except RateLimitError as error:
        page = render_form(store.read_pool(), fields, f"{error}; submit the form again later")
        return _create_page(page, HTTPStatus.TOO_MANY_REQUESTS)


def _create_page(page: str, status: HTTPStatus = HTTPStatus.OK, headers: tuple[tuple[str, str], ...] = ()) -> Response:
    return Response(page.encode(), "text/html; charset=utf-8", status, headers=_PAGE_HEADERS + headers)


def _create_redirect(token: str) -> Response:
    return Response(b"", "text/plain", HTTPStatus.SEE_OTHER, headers=(("Location", f"./?token={token}"),))
