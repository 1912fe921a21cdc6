"""The account service's part, on PyJWT: `service.py FOLDER PORT`. docs/account-service.md explains it."""

import base64
import hmac
import json
import secrets
import sys
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import jwt

LIFETIME_S = 600


def read(name: str) -> str:
    return Path(sys.argv[1], name).read_text("utf-8-sig")


fleet = json.loads(read("fleet.json"))
issuer = jwt.PyJWK.from_json(read("issuer.jwk"))
pass_secret = bytes.fromhex(json.loads(read("passes.json"))[-1])
pepper_secret = bytes.fromhex(read("pepper.key"))


def mac(key, message):
    return hmac.digest(key, message, "sha256")


# With another secret, whoever enrolled could never recover.
if mac(pepper_secret, b"hushvault v3 fingerprint").hex() != str(fleet["pepper"]).lower():
    sys.exit("the pepper secret is not the one that the fleet was founded with")


def credentials(account):
    expiry = int(time.time()) + LIFETIME_S
    claims = {"sub": account, "aud": fleet["fleet"], "exp": expiry, "jti": secrets.token_urlsafe(12)}
    claims["iat"] = int(time.time())  # Tells the fleet how late it is at least.
    token = jwt.encode(claims, issuer, "EdDSA", {"kid": issuer.key_id})

    gateway_pass = (expiry // 60 + 1).to_bytes(4, "big") + secrets.token_bytes(12)
    pass_key = mac(pass_secret, b"hushvault v2 pass" + gateway_pass)

    pepper = mac(pepper_secret, b"hushvault v3 pepper" + bytes.fromhex(fleet["fleet"]) + account.encode())
    return base64.urlsafe_b64encode(gateway_pass + pass_key + pepper).decode().rstrip("=") + "~" + token


def signed_in_as(authorization):
    """Stands in for your own sign-in. It must never accept a vault token or a pass, which a broken box can read."""
    return json.loads(read("sessions.json")).get(authorization)


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        account = signed_in_as(self.headers["Authorization"])
        if account is None:
            return self.send_error(401)
        self.send_response(200)
        self.send_header("Cache-Control", "no-store")
        self.end_headers()
        self.wfile.write(credentials(account).encode())


server = HTTPServer(("127.0.0.1", int(sys.argv[2])), Handler)
print(f"http://127.0.0.1:{server.server_port}", flush=True)
server.serve_forever()
