"""HTTP URLs, whose credentials are sent to the server and never printed."""

import base64
import re
from urllib.parse import unquote_to_bytes, urlsplit

_CREDENTIALS = re.compile(r"(?:^[^\s/:]*:|(?<=://))[^\s/]*@|(?<=://)[^\s/:]*:(?![0-9]+/)\S*@")


def is_url(location: str) -> bool:
    return location.lower().startswith(("http://", "https://"))


def redact_url(text: str) -> str:
    """Remove `user:password@` from every URL in `text`, also if the password has an unescaped slash."""
    return _CREDENTIALS.sub("", text)


def create_authorization_headers(url: str) -> dict[str, str]:
    parts = urlsplit(url)
    if parts.username is None:
        if redact_url(url) != url:
            raise ValueError(f"the password for {redact_url(url)} must be percent-encoded")
        return {}
    credentials = unquote_to_bytes(f"{parts.username}:{parts.password or ''}")
    return {"Authorization": f"Basic {base64.b64encode(credentials).decode()}"}
