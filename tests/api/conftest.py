import os
import shutil
import subprocess
import time

import pytest

NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {{}}
http {{
  access_log off;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  server {{
    listen 127.0.0.1:{port};
    location /mesh/ {{ auth_basic loom; auth_basic_user_file users; proxy_pass {url}/; }}
  }}
}}
"""


@pytest.fixture
def find_program():
    def find(name):
        if not (path := shutil.which(name) or shutil.which(name, path="/usr/sbin")):
            (pytest.fail if os.environ.get("CI") else pytest.skip)(f"requires {name} on PATH")
        return path

    return find


@pytest.fixture
def start_proxy(find_program, reserve_port, tmp_path, request):
    """Return a function that puts nginx, with a path prefix and a password, in front of a URL."""

    def start(url):
        port = reserve_port()
        (tmp_path / "nginx.conf").write_text(NGINX_CONFIG.format(port=port, url=url))
        (tmp_path / "users").write_text("ada:{PLAIN}secret\n")
        process = subprocess.Popen([find_program("nginx"), "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"])
        request.addfinalizer(lambda: (process.kill(), process.wait()))
        while not (tmp_path / "nginx.pid").exists():
            assert process.poll() is None
            time.sleep(0.02)
        return f"http://ada:secret@127.0.0.1:{port}/mesh/"

    return start
