# A trusted certificate without a subjectAltName was refused

**Found by** an independent tester, after requests had moved to urllib3. Release 0.4.0 accepted it from a node.

**Cause.** The default TLS context of urllib3 2 ignores the common name.

**Fix.** The pools use `ssl.create_default_context()`, as `http.client` does. An untrusted certificate and another host name still fail.

**Cost.** Data mirrors share those pools, so they may have such a certificate too.

**Tests.** `test_trusted_certificate_may_have_only_a_common_name` in `tests/api/test_http_client.py`.
