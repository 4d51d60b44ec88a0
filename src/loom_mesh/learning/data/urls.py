"""HTTP URLs, whose credentials and query are sent to the server and never printed."""

import base64
import re
from urllib.parse import unquote_to_bytes, urlsplit

_CREDENTIALS = re.compile(r"(?<=://)[^\n/:]*:(?:(?!://).)*@|(?<![^\s/'=])[^\s/:'=]*:[^\s/]*@|(?<=://)[^\n/]*@")
_CREDENTIALS_WITH_SPACE = re.compile(r"(?<=://)[^\n/?#]* [^\n/?#]*@")  # They would hide the query from `_QUERY`.
_QUERY = re.compile(  # A path may have spaces if `?name=` follows.
    r"""(https?://)([^\s?#]*|[^\n?#]*(?=\?[^\s=?]+=))[?#](\S*?)(?=['"):;,]*(?:\s|$))""", re.IGNORECASE
)


def is_url(location: str) -> bool:
    return location.lower().startswith(("http://", "https://"))


def redact_url(location: str) -> str:
    """Return one URL or path without credentials and query. Only for display: distinct URLs may give one result."""
    if not is_url(location):
        return redact_text(location)  # It may be a URL with a mistyped scheme.
    prefix = f"{location.partition(':')[0]}://..."
    if "@" in location.partition("?")[2]:  # What precedes it may be a password, and what follows it a query.
        return prefix
    try:
        parts = urlsplit(location)
    except ValueError:
        return prefix
    if "@" in parts.path + parts.fragment:  # A password with "/" or "#" may end there.
        return prefix + urlsplit(f"/{location.rpartition('@')[2].lstrip('/')}").path[1:]
    return remove_credentials(parts._replace(query="", fragment="").geturl())


def redact_text(text: str) -> str:
    """Remove whatever may be `user:password@` or a query from a library's message, where URLs have no known end."""

    def remove_query(match: re.Match[str]) -> str:
        """Before an "@", a "?" may be part of a password. After it, the text may be part of a query."""
        return match[1] + ("..." if "@" in match[3] else match[2])

    return _CREDENTIALS.sub("", _QUERY.sub(remove_query, _CREDENTIALS_WITH_SPACE.sub("", text)))


def join_url(url: str, path: str) -> str:
    """Append `path`, which may have a query, to the path of `url`, and keep the query of `url`."""
    parts, (path, _, query) = urlsplit(url), path.partition("?")
    query = "&".join(filter(None, [parts.query, query]))
    return parts._replace(path=parts.path.rstrip("/") + path, query=query, fragment="").geturl()


def remove_credentials(url: str) -> str:
    """Return the URL to request, beside the headers of `create_authorization_headers`."""
    parts = urlsplit(url)
    return parts._replace(netloc=parts.netloc.rpartition("@")[2]).geturl()


def create_public_url(url: str) -> str:
    """Return `url` without credentials, for a genesis or a block. Refuse one in which a secret may remain."""
    try:
        public_url = remove_credentials(url)
    except ValueError:  # Its message may quote the password.
        public_url = url
    if re.search("[@?#]", public_url):
        raise ValueError(f"the URL {redact_url(url)} has a query, or a password or path that must be percent-encoded")
    return public_url


def create_authorization_headers(url: str) -> dict[str, str]:
    try:
        parts = urlsplit(url)
        _ = parts.port  # After a "/" in a password, the start of that is taken for the port.
    except ValueError as error:  # Its message may quote the password.
        reason = "a password in it must be percent-encoded, and its port must be a number" if "@" in url else error
        raise ValueError(f"the URL {redact_url(url)} is invalid: {reason}") from None
    if parts.username is None:
        return {}
    credentials = unquote_to_bytes(f"{parts.username}:{parts.password or ''}")
    return {"Authorization": f"Basic {base64.b64encode(credentials).decode()}"}
