"""A MinIO server on a loopback port, and the AWS profile that the nodes inherit."""

import contextlib
import os

import boto3
import botocore.config

from harness.scenario import HOST, wait_until

SECRET_KEY = "test-secret-key"


class MinioServer:
    def __init__(self, environment, access_key="first-key"):
        self.environment, self.port = environment, environment.allocate_port()
        self.profile_path = environment.directory / "aws-credentials"
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(AWS_PROFILE="test", AWS_SHARED_CREDENTIALS_FILE=str(self.profile_path), AWS_REGION="us-east-1",
                          AWS_CONFIG_FILE=str(environment.directory / "aws-config"), AWS_EC2_METADATA_DISABLED="true",
                          AWS_ENDPOINT_URL=f"http://{HOST}:{self.port}")
        self.write_profile(access_key)
        self.start_server(access_key)
        self.client.create_bucket(Bucket="bucket")

    def write_profile(self, access_key):
        temporary_path = self.profile_path.with_suffix(".tmp")
        temporary_path.write_text(f"[test]\naws_access_key_id = {access_key}\naws_secret_access_key = {SECRET_KEY}\n")
        temporary_path.rename(self.profile_path)

    def start_server(self, access_key):
        directory = self.environment.directory
        self.process = self.environment.start_process(
            "minio", ["minio", "server", "--quiet", "--address", f"{HOST}:{self.port}", directory / "minio"],
            env=os.environ | {"MINIO_ROOT_USER": access_key, "MINIO_ROOT_PASSWORD": SECRET_KEY, "MINIO_UPDATE": "off",
                              "MINIO_BROWSER": "off", "HOME": str(directory)})
        self.client = boto3.client("s3", endpoint_url=f"http://{HOST}:{self.port}", aws_access_key_id=access_key,
                                   aws_secret_access_key=SECRET_KEY, config=botocore.config.Config(proxies={}, retries={"max_attempts": 0}))
        wait_until(self.is_ready, f"MinIO on port {self.port}")

    def is_ready(self):
        with contextlib.suppress(Exception):
            return self.client.list_buckets()
