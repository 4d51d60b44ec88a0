"""The HTML of the sign-up page. It has no script. Its links are relative, so a proxy can serve it under any path."""

import html

from loom_mesh.cli.formatting import escape_text
from loom_mesh.cli.recruiting.signup_store import LINE_RETENTION_SECONDS, Pool, SignupRequest

MAX_FIELD_LENGTHS = {"name": 80, "contact": 120, "message": 500}
INVITATION_DOWNLOAD_NAME = "invitation.txt"
STYLE_SHEET = """\
:root { color-scheme: light dark; font: 1rem/1.5 system-ui, sans-serif; }
body { max-width: 40rem; margin: 2rem auto; padding: 0 1rem; overflow-wrap: anywhere; }
label, input, textarea { display: block; width: 100%; box-sizing: border-box; font: inherit; }
label { margin: 1rem 0; }
button { font: inherit; padding: 0.4rem 1rem; }
pre { white-space: pre-wrap; }
#error { border-left: 4px solid #c33; padding-left: 1rem; }
footer { margin-top: 2rem; font-size: 0.8rem; }
"""


def render_form(pool: Pool, fields: dict[str, str], error: str = "") -> str:
    values = {name: _escape_html(fields.get(name, "")) for name in MAX_FIELD_LENGTHS}
    attributes = {name: f'name="{name}" maxlength="{length}"' for name, length in MAX_FIELD_LENGTHS.items()}
    return _render_document(
        pool,
        f"""{_render_error(error)}
<p>Volunteers train this model together, each on their own machine. The operator reviews every request, and an approved
one gets an invitation for one node.</p>
<p>Send one request per person. Admission is the run's only defence against one person with many nodes, so the operator
may contact you first. What you enter here, and your IP address, go only to the operator.</p>
<form method="post" action="./" accept-charset="utf-8">
<label>Name <input {attributes["name"]} value="{values["name"]}" required></label>
<label>Email address or other contact <input {attributes["contact"]} value="{values["contact"]}" required></label>
<label>Your machine and connection (optional)
<textarea {attributes["message"]} rows="4">{values["message"]}</textarea></label>
<button>Request an invitation</button>
</form>""",
    )


def render_request(pool: Pool, request: SignupRequest, line: str | None, token: str) -> str:
    query, retention = f"?token={_escape_html(token)}", f"{LINE_RETENTION_SECONDS // 60} minutes"
    match request.status:
        case "pending":
            body = """<p>Bookmark this page and reload it later: it is the only way to get your invitation, and no
message is sent. Keep its URL secret.</p>"""
        case "rejected":
            body = "<p>The operator has rejected this request.</p>"
        case "approved" if pool.available_count:
            body = f"""<p>After you collect your invitation, you have {retention} to save it.</p>
<form method="post" action="./{query}"><button>Collect my invitation</button></form>"""
        case "approved":
            body = "<p>No invitation is available until the operator adds more. Reload this page later.</p>"
        case "collected" if line:
            body = f"""<p><a id="download" href="{INVITATION_DOWNLOAD_NAME}{query}">Download your invitation</a> now:
this server erases it {retention} after its first display. It is a secret that admits one node, and it expires. Install
the run's release of Loom Mesh, then run:</p>
<pre>loom doctor --invitation {INVITATION_DOWNLOAD_NAME} --name PUBLIC_NAME
loom node --invitation {INVITATION_DOWNLOAD_NAME}</pre>
<label>The same invitation as text <textarea id="line" rows="6" readonly>{_escape_html(line)}</textarea></label>"""
        case "collected":
            body = "<p>This server has erased your invitation. If you did not save it, contact the operator.</p>"
    return _render_document(pool, f'<h2 id="status">Request {request.number}: {request.status}</h2>\n{body}')


def render_error_page(pool: Pool, error: str) -> str:
    return _render_document(pool, _render_error(error))


def _render_error(error: str) -> str:
    return f'<p id="error" role="alert">Error: {_escape_html(error)}.</p>' if error else ""


def _render_document(pool: Pool, body: str) -> str:
    title = f"Join {_escape_html(pool.run_name)}"
    return f"""<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{title}</title>
<link rel="icon" href="data:,">
<link rel="stylesheet" href="style.css">
<h1>{title}</h1>
{body}
<footer>Loom Mesh run {pool.run_id}</footer>
</html>
"""


def _escape_html(text: str) -> str:
    return html.escape(escape_text(text))
