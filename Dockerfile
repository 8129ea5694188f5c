# An image with only the meridian executable. docs/containers.md says how to run it.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /image/usr/local/bin/meridian ./cmd/meridian \
    && install -D -m 644 /etc/ssl/certs/ca-certificates.crt /image/etc/ssl/certs/ca-certificates.crt \
    && install -d -m 1777 /image/tmp \
    && install -d /data

FROM scratch
COPY --from=build /image/ /
COPY --from=build --chown=65532:65532 /data /var/lib/meridian
USER 65532:65532
WORKDIR /var/lib/meridian
VOLUME /var/lib/meridian
# The client port and the peer port.
EXPOSE 7400 7401
ENTRYPOINT ["/usr/local/bin/meridian"]
CMD ["--help"]
