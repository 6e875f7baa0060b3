"""Signs the JWTs of named users with openssl."""

import base64
import json
import subprocess
import time


def encode_base64url(content):
    return base64.urlsafe_b64encode(content).decode().rstrip("=")


class TokenIssuer:
    def __init__(self, environment):
        self.key_path, jwks_path = environment.directory / "issuer.pem", environment.directory / "jwks.json"
        environment.run_command("openssl", "genrsa", "-out", self.key_path, 2048)
        modulus = environment.run_command("openssl", "rsa", "-in", self.key_path, "-noout", "-modulus").split("=")[1]
        jwks_path.write_text(json.dumps({"keys": [{"kty": "RSA", "kid": "test", "e": "AQAB", "n": encode_base64url(bytes.fromhex(modulus))}]}))
        self.master_options = [f"jwt.jwks-url={jwks_path.as_uri()}", "jwt.issuer=test", "jwt.audience=keelson"]

    def create_token(self, user_name, *role_names, lifetime_seconds=3600):
        claims = {"iss": "test", "aud": "keelson", "sub": user_name, "roles": ["keelson-submitter", *role_names],
                  "exp": int(time.time()) + lifetime_seconds}
        payload = ".".join(encode_base64url(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": "test"}, claims))
        signature = subprocess.check_output(["openssl", "dgst", "-sha256", "-sign", self.key_path], input=payload.encode())
        return f"{payload}.{encode_base64url(signature)}"
