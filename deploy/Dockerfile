# From the repository's root: docker build --file deploy/Dockerfile --tag homestate:0.4.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --profile production --package homestate-cli \
 && mkdir -p /output/data && cp target/production/homestate /etc/ssl/certs/ca-certificates.crt /output

FROM debian:bookworm-slim
COPY --from=build /output/homestate /usr/local/bin/
# An S3 backup location is verified against these roots.
COPY --from=build /output/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=10001:10001 /output/data /var/lib/homestate
USER 10001:10001
# Devices, HTTPS and Raft, and then devices and HTTPS with the PROXY protocol.
EXPOSE 7400 7401 7402 7403 7404
ENTRYPOINT ["homestate"]
