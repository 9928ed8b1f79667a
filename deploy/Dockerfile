# From the root of a checkout: git archive HEAD | docker build -f deploy/Dockerfile -t convoy -
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --profile dist --locked --package convoy && install -s target/dist/convoy /convoy

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /convoy /usr/local/bin/
RUN install -d -m 700 -o 10001 -g 10001 /var/lib/convoy
USER 10001:10001
EXPOSE 7700 7750
ENTRYPOINT ["convoy"]
