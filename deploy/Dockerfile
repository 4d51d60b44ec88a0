# One node. From the repository's root:
#   docker build --file deploy/Dockerfile --tag loom .   # Add --build-arg EXTRAS='[cuda]' for an NVIDIA GPU.
# docs/volunteer.md has the command that runs it.
FROM python:3.12-slim

ARG EXTRAS=""
# Triton compiles its launchers with a C compiler.
RUN [ -z "$EXTRAS" ] || { apt-get update && apt-get install --yes --no-install-recommends gcc libc6-dev; }
COPY pyproject.toml README.md /loom/
COPY src /loom/src
RUN pip install --no-cache-dir "/loom$EXTRAS" && useradd --create-home loom

USER loom
WORKDIR /home/loom
VOLUME /home/loom
ENTRYPOINT ["loom"]
CMD ["node"]
