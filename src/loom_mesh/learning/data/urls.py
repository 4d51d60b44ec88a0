"""HTTP URLs, whose credentials are sent to the server and never printed."""

import base64
import re
from urllib.parse import unquote_to_bytes, urlsplit

_CREDENTIALS = re.compile(r"(?<=://)[^\n/:]*:(?:(?!://).)*@|(?<![^\s/'=])[^\s/:'=]*:[^\s/]*@|(?<=://)[^\n/]*@")


def is_url(location: str) -> bool:
    return location.lower().startswith(("http://", "https://"))


def redact_url(text: str) -> str:
    """Remove whatever may be `user:password@` from every URL in `text`. The result is only for display."""
    return _CREDENTIALS.sub("", text)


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
        address = re.split("[?#]", url.rpartition("@")[2])[0]
        raise ValueError(f"the URL of {address} has a query, or a password or path that must be percent-encoded")
    return public_url


def create_authorization_headers(url: str) -> dict[str, str]:
    try:
        parts = urlsplit(url)
        _ = parts.port  # After a "/" in a password, the start of that is taken for the port.
    except ValueError as error:  # Its message may quote the password.
        reason = "a password in it must be percent-encoded, and its port must be a number" if "@" in url else error
        raise ValueError(f"the URL of {url.rpartition('@')[2]} is invalid: {reason}") from None
    if parts.username is None:
        return {}
    credentials = unquote_to_bytes(f"{parts.username}:{parts.password or ''}")
    return {"Authorization": f"Basic {base64.b64encode(credentials).decode()}"}
