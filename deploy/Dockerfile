# From the repository's root: docker build -f deploy/Dockerfile -t IMAGE .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked && deploy/image-root target/release/reqpath /image

FROM scratch
COPY --from=build /image /
ENV PATH=/usr/local/bin
USER 65532
ENTRYPOINT ["reqpath"]
