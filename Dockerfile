# docker build -t trestle .
# The image has cgo and a C library, so that a hardware module's own library can be mounted into it.
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION
RUN scripts/release /release && mv /release/trestle-*-pkcs11 /trestle

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /trestle /usr/local/bin/
RUN install -d -o 10001 -g 10001 -m 700 /var/lib/trestle
USER 10001:10001
VOLUME /var/lib/trestle
WORKDIR /etc/trestle
ENTRYPOINT ["trestle"]
