"""An S3 store on loopback, into which a test can inject faults."""

import contextlib
import re
import threading

import boto3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from moto.moto_server.werkzeug_app import create_backend_app
from moto.s3.models import s3_backends
from werkzeug.serving import make_server
from werkzeug.wrappers import Request, Response


@contextlib.contextmanager
def serving(answer):
    """Gives the URL of a server whose replies come from `answer(request)`."""
    server = make_server("127.0.0.1", 0, lambda *call: answer(Request(call[0]))(*call), threaded=True)
    threading.Thread(target=server.serve_forever, kwargs={"poll_interval": 0.02}, daemon=True).start()
    try:
        yield f"http://127.0.0.1:{server.port}"
    finally:
        server.shutdown()


def s3_error(status, code):
    return Response(f"<Error><Code>{code}</Code></Error>", status, content_type="application/xml")


class Bucket:
    """`s3://lake`. Its `fault` sees each request first, and may answer in the store's place."""

    def __init__(self, url, folder):
        self.fault, self.profile = None, folder / "credentials"
        self.renew("FIRST")
        self.variables = {
            "AWS_ENDPOINT_URL": url,
            "AWS_METADATA_ENDPOINT": url,
            "AWS_REGION": "us-east-1",
            "AWS_PROFILE": "default",
            "AWS_SHARED_CREDENTIALS_FILE": str(self.profile),
            "AWS_CONFIG_FILE": str(folder / "config"),
        }
        self.client = boto3.client(
            "s3", "us-east-1", endpoint_url=url, aws_access_key_id="WRITER", aws_secret_access_key="none"
        )
        self.client.create_bucket(Bucket="lake")

    def renew(self, key):
        settings = {"access_key_id": key, "secret_access_key": f"secret-{key}", "session_token": f"token-{key}"}
        unfinished = self.profile.with_suffix(".new")
        unfinished.write_text("[default]\n" + "".join(f"aws_{name} = {value}\n" for name, value in settings.items()))
        unfinished.rename(self.profile)
        self.credentials = Credentials(*settings.values())

    def has_current_signature(self, request):
        """Checks it with AWS's own library, since the mock takes any signature."""
        names, signature = re.search(r"SignedHeaders=(.*), Signature=(.*)", request.headers["Authorization"]).groups()
        headers = {name: request.headers[name] for name in names.split(";")}
        signed = AWSRequest(request.method, request.base_url, headers, params=request.args.to_dict())
        signed.context["timestamp"] = headers["x-amz-date"]
        signer = S3SigV4Auth(self.credentials, "s3", "us-east-1")
        wanted = signer.signature(signer.string_to_sign(signed, signer.canonical_request(signed)), signed)
        return signature == wanted and headers["x-amz-security-token"] == self.credentials.token

    def put(self, key, content):
        self.client.put_object(Bucket="lake", Key=key, Body=content)

    def get(self, key):
        return self.client.get_object(Bucket="lake", Key=key)["Body"].read()


@contextlib.contextmanager
def mock_bucket(folder):
    store, bucket = create_backend_app("s3"), None
    with serving(lambda request: bucket and bucket.fault and bucket.fault(request) or store) as url:
        bucket = Bucket(url, folder)
        yield bucket
    s3_backends.reset()
