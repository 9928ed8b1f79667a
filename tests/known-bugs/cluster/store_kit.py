"""A stand-in for an S3 store, in memory."""

import hashlib, http.server, random, urllib.parse
from cluster_kit import background

KEYS = dict(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="testtesttest")


class Store:
    """The bucket `fleet`. `env` has the variables that lead a node to it."""

    def __init__(self, port):
        self.data, self.parts, store = {}, {}, self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_):
                pass

            def serve(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, reply, headers = store.answer(self.command, self.path, body, dict(self.headers))
                headers = {k.lower(): v for k, v in headers if k.lower() not in ("transfer-encoding", "connection")}
                headers.setdefault("content-length", str(len(reply)))
                self.send_response_only(status)
                for name, value in headers.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else reply)

            do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = serve
            disable_nagle_algorithm = True

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        self.server.handle_error = lambda *_: None
        background(self.server.serve_forever)
        self.env = dict(AWS_ENDPOINT="http://127.0.0.1:%d" % port, AWS_ALLOW_HTTP="true", AWS_REGION="us-east-1", **KEYS)

    def answer(self, method, target, body=b"", headers={}):
        url = urllib.parse.urlsplit(target)
        key, query = urllib.parse.unquote(url.path)[len("/fleet/") :], dict(urllib.parse.parse_qsl(url.query, True))
        about = [("ETag", '"%s"' % hashlib.md5(key.encode()).hexdigest()), ("Last-Modified", "Mon, 01 Jun 2026 08:00:00 GMT")]
        if "list-type" in query:
            row = "<Contents><Key>%s</Key><Size>%d</Size><LastModified>2026-06-01T08:00:00Z</LastModified></Contents>"
            rows = [row % (k, len(v)) for k, v in sorted(self.data.copy().items()) if k.startswith(query.get("prefix", ""))]
            return 200, ("<ListBucketResult>%s</ListBucketResult>" % "".join(rows)).encode(), []
        if "uploads" in query:
            self.parts[upload := str(random.getrandbits(60))] = {}
            return (
                200,
                ("<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>" % upload).encode(),
                [],
            )
        if "uploadId" in query:
            if method == "PUT":
                self.parts[query["uploadId"]][int(query["partNumber"])] = body
                return 200, b"", about
            parts = self.parts.pop(query["uploadId"])
            if method == "POST":
                self.data[key] = b"".join(parts[n] for n in sorted(parts))
            return 200, b"<CompleteMultipartUploadResult><ETag>x</ETag></CompleteMultipartUploadResult>", []
        if method == "PUT":
            self.data[key] = body
            return 200, b"", about
        if method == "DELETE":
            self.data.pop(key, None)
            return 204, b"", []
        if (whole := self.data.get(key)) is None:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", []
        if wanted := {k.lower(): v for k, v in headers.items()}.get("range"):
            first, last = map(int, wanted[len("bytes=") :].split("-"))
            return 206, whole[first : last + 1], about + [("Content-Range", "bytes %d-%d/%d" % (first, last, len(whole)))]
        return 200, whole, about
